/* What is checked. An outcome exists if it can be assembled from all that was ever signed. */

#define saved saves(receipts[DISPATCH] | LIAR_SET)
#define refused refuses(receipts[REFUSAL] | LIAR_SET)
#define keeps(r) (vote[r] == DISPATCH || ledger[r] == DISPATCH)

/* No two dispatches are sealed. */
#define one_seal (seals < 2)

/* The interval is not both saved and refused. */
#define one_outcome (!(saved && refused))

/* A saved dispatch is on the disk of an honest replica that is never rolled back. */
#define durable (!saved || (setOf(keeps) & SOUND_SET) != 0)

#define safe (one_seal && one_outcome && durable)

/* Nothing is refused, and no quorum pledges, before honest replicas see a reason. */
#define justified (due || !(refused || pledged))

/* A replica whose receipt helped to save the dispatch holds it again before it takes part. */
#define recovered ((owed & ~heldBack & ~setOf(keeps) & ~wavering) == 0)

/* No honest replica signs for both outcomes, even if nobody saw its first receipt. */
#define keeps_word ((receipts[DISPATCH] & receipts[REFUSAL]) == 0)

/*
 * Once one replica has served the outcome, no read barrier passes without it:
 * confirmReads. It is taken on trust that a replica which has forgotten its
 * receipt finds the Raft entry in the log that it adopts (mayHaveVoted).
 */
#ifdef NO_READ_FENCE
#define unaware(r) (open(r) && vote[r] == NONE)
#else
#define unaware(r) (open(r) && !has(receipts[DISPATCH] | receipts[REFUSAL], r))
#endif
#define fresh_reads (!served || setOf(unaware) == 0 || size(setOf(unaware) | LIAR_SET) < MAJORITY)

/* Once the faults are over, the interval is settled: the honest replicas are never stuck. */
#define settled finished
