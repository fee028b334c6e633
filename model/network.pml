/*
 * What a replica can hear.
 *
 * While there are faults, it is anything that was ever sent, and from a liar
 * whatever the step needs: so liars have no steps of their own. When looking for
 * runs that never settle, the faults may end at any moment (calm). From then on
 * it is only what honest replicas keep repeating, for nothing else is sure to
 * arrive, and a liar is silent or barred.
 */

#ifdef DOWN
#define lying 0
#else
#define lying (calm -> 0 : LIAR_SET)
#endif
#ifdef BARRED
#define barred (calm -> LIAR_SET : 0)
#else
#define barred 0
#endif

/* considerRefusal and agreedRefusal. Agreeing forbids nothing, so all agree as early as they may. */
#define agrees(r) (due || has(resolved, r))
#define refusing(r) (open(r) && agrees(r) && vote[r] != DISPATCH)

#define hasSaved(r) (ledger[r] == DISPATCH)
#define hasRefused(r) (ledger[r] == REFUSAL)
#define repeatsDispatch(r) (open(r) && vote[r] == DISPATCH)
#define repeatsRefusal(r) (open(r) && vote[r] == REFUSAL)
#define repeatsWavering(r) (open(r) && has(wavering, r) && vote[r] != REFUSAL)
#define passedOnBy(r) ((r < HONEST && (repeatsDispatch(r % HONEST) || repeatsWavering(r % HONEST))) -> carried[r % HONEST] : 0)
#define passedOn (passedOnBy(0) | passedOnBy(1) | passedOnBy(2) | passedOnBy(3) | passedOnBy(4))

/* Whose receipts. */
#define heardDispatch (calm -> setOf(repeatsDispatch) | passedOn : receipts[DISPATCH] | lying)
#define heardRefusal (calm -> setOf(repeatsRefusal) : receipts[REFUSAL] | lying)

/* Whose statuses. */
#define heardRefusing (calm -> setOf(refusing) : (due -> HONEST_SET : resolved))
#define heardResolved (calm -> setOf(refusing) & resolved : resolved | (has(staleAt, me) -> OLD_SET : 0))
#define heardWavering (calm -> setOf(repeatsWavering) : saidWavering)
