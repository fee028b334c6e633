# A witness turns down an honest leader's request for the central solve

**How it showed.** In 1 of 1,178 small grids with a tuned capacitor, and an absent region whose priced outage magnifies thousands of times, a witness found an honest leader's request doubtful. That costs the leader its turn. Nobody is named, and nothing wrong is sealed.
With the loads varied in 60 steps, it happened in 54 on that grid, and in 4 on another. We have not played it on real processes.

**Found by.** A sweep of small grids with a tuned capacitor.

**Cause.** A leader asks for the central solve if it cannot clear a round exactly. A witness agrees only if it cannot either, with half the work and twice the precision, since a leader could otherwise have every region's data for the asking.
That margin takes both to clear the same market. But each holds its own pairs, and a request lists none. On this grid the last digits are a matter of luck: with sets of pairs that differed by a few, a clearing's drift was anywhere from 0 to 5.5 times what may be issued.

**What failed.** We had a leader that fails let go of all its pairs, and try once more before it asks. The screening brought back pairs that were as unlucky, and the request was turned down in 56 of the 60 cases.
A request could list the leader's pairs, for the witness to try. But a liar could then search any pool for an unlucky set, and so have the regions disclose their data.

After the solver changed, the first test passed by luck. A new sweep of tuned outages, under both methods, found 9 doubted requests in 15,761 intervals. In each, a priced pair had a factor of 16 to 17,500.

**Fix.** A witness grants the request if its own clearing prices a pair whose factor is over 10. That does not depend on which unpriced pairs it holds. The sweep, widened to 59,446 intervals of four kinds of grid, then found none.
This is a rule from evidence, and no proof: a leader that is unlucky elsewhere would still lose its turn.

**Test.** `TestAWitnessGrantsTheCentralSolveWhereAPricedPairMagnifiesRounding` has the nine grids.

**Cost.** In a pool with such a pair, which takes a capacitor that cancels nine tenths of a loop, a leader can have the central solve for the asking. It could already have it by stalling.

**Still open.** An unlucky leader elsewhere, or a witness on another processor or release, can still bring an honest leader into doubt. The sweep found no such case, so no test shows it.
Nor did a witness that was compiled to fuse products with sums, in any round of 1,600 intervals with reserves, half of them solved centrally: see `TestAWitnessThatRoundsDifferentlyDoubtsNoHonestLeader`.
A release that takes another path to the optimum [is the likelier cause](../../decisions/equal-shares.md), and was not tried again.

We also had a witness grant every request, which ends all doubt about those. `TestACloseCallEndsInTheCentralSolveAndNothingElseDoes` then failed. Any leader could have had every region's data in its first round,
which is worse than a lost turn, so the check stays.
