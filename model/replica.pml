/*
 * The honest replicas: receipt.go, refusal.go and settle.go in
 * internal/coordinator. Comments name the function that a step stands for.
 */

#define open(r) (!has(heldBack, r) && ledger[r] == NONE)
#define mayVote (open(me) && vote[me] == NONE)
#define everyone(set) ((set | only(me) | lying | barred) == ALL)

/* Outcome.Settled, for the receipts of a set of replicas. */
#define saves(set) (sealed && size(set) >= MAJORITY)
#ifdef BARE_MAJORITY
#define refuses(set) (size(set) >= MAJORITY)
#else
#define refuses(set) (size(set) >= MAJORITY && (pledged || (set | barred) == ALL))
#endif

inline castVote(o) { vote[me] = o; receipts[o] = receipts[o] | only(me) }

/* settle. Clearing what no step will read again only saves states. */
inline append(o) {
	ledger[me] = o;
#ifdef CHECK_fresh_reads
	served = true;
#endif
	remove(wary, me);
	if
	:: me >= OLD_DISKS -> vote[me] = NONE; carried[me] = 0; remove(wavering, me)
	:: else
	fi
}

/*
 * A vote or a waverer passes on the receipts that it has seen, which keeps them
 * alive. That matters only for getting stuck, and only for faulty replicas'
 * receipts, since the others repeat their own.
 */
#ifdef CHECK_settled
#define worthCarrying (ALL - SOUND_SET)
#else
#define worthCarrying 0
#endif
#define known ((heardDispatch & ~worthCarrying) | carried[me])

/* dispatchVote and waver, for a replica that is shown a peer's receipt for the dispatch. */
#ifdef NO_WAVER
#define hesitates false
#else
#define hesitates (has(resolved | wary | wavering, me) && MAJORITY > 2)
#endif
#define backed (size(known | heardWavering | lying | only(me)) >= MAJORITY)
#define ownIsRelayed (lying != 0 || has(passedOn, me))
#ifdef TRUST_OWN_RECEIPT
#define heedsOwn ownIsRelayed
#define mayFollow (backed || has(known, me))
#else
#define heedsOwn (ownIsRelayed && !hesitates)
#define mayFollow backed
#endif
#define heeded (heedsOwn -> heardDispatch : heardDispatch & ~only(me))

inline waver() { add(wavering, me); add(saidWavering, me) }

/* Among three, a peer's receipt and its own settle the interval in the same step. */
inline follow() {
	castVote(DISPATCH);
	if
	:: MAJORITY == 2 && !has(carried[me], me) -> append(DISPATCH)
	:: else
	fi
}

inline seeReceipt(from) {
	d_step { mayVote && sealed && (heeded & from) != 0 &&
		(!has(wavering, me) || (from & worthCarrying & ~carried[me]) != 0) ->
		carried[me] = carried[me] | (from & worthCarrying);
		if
		:: hesitates -> waver()
		:: else -> follow()
		fi
	}
}

/* refusalVote, without the agents' pledges. */
#if defined(NO_RESOLVE) || defined(BARE_MAJORITY)
#define mayRefuse (mayVote && agrees(me))
#elif defined(SIGN_BOTH)
#define mayRefuse (open(me) && vote[me] != REFUSAL && agrees(me))
#else
#define mayRefuse (mayVote && agrees(me) && \
	(has(wavering, me) -> everyone(heardRefusal) : has(resolved, me) && everyone(heardResolved)))
#endif

#include "restart.pml"

/*
 * Once a replica with a sound disk has settled, the others can fetch the record,
 * and it signs nothing more. So the search can stop there, unless the property is
 * about what comes after.
 */
#define finished (((setOf(hasSaved) | setOf(hasRefused)) & SOUND_SET) != 0)
#if defined(CHECK_recovered) || defined(CHECK_fresh_reads)
#define searching true
#else
#define searching (!finished)
#endif

proctype Replica(byte me) provided (searching) {
end:	do
	/* dispatchVote: it combines the seal itself, or has it with a peer's receipt */
	:: d_step { mayVote && sealed && !has(resolved | wary | wavering, me) && !calm -> castVote(DISPATCH) }
	:: seeReceipt(SOUND_SET)
	:: seeReceipt(OLD_SET)
	:: seeReceipt(LIAR_SET)
	:: d_step { mayVote && has(wavering, me) && mayFollow -> follow() }

	/* refusalVote or pledgedVote, with the agents' pledges */
	:: d_step { mayVote && pledged && (agrees(me) || heardRefusal != 0) -> castVote(REFUSAL) }
	/* refusalVote, without them: all agree, all resolve, and all sign */
	:: d_step { refusing(me) && !has(resolved, me) && everyone(heardRefusing) -> add(resolved, me) }
	:: d_step { mayRefuse -> castVote(REFUSAL) }

	/* tally, and extend with a record from a peer */
	:: d_step { tallies && saves(heardDispatch) -> append(DISPATCH) }
	:: d_step { tallies && refuses(heardRefusal) -> append(REFUSAL) }
	:: d_step { ledger[me] == NONE && setOf(hasSaved) != 0 -> append(DISPATCH) }
	:: d_step { ledger[me] == NONE && setOf(hasRefused) != 0 -> append(REFUSAL) }

	:: restart()
	:: rejoin()
	od
}
