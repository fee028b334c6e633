# Islands that only a held region feeds were short once they are joined

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** Two of region 1's units each fed a load of region 2, as separate islands. Region 1 was cut off, and region 2 closed the line between the loads. Two shortages of 1 W were listed, the price went from $0 to $5,000, and region 2 owed $200,153 an hour where it had owed $153.
Under hard limits, every interval was refused until region 1 was back.

**Found by.** A tester, on real processes.

**Cause.** Each island was left short by its whole relaxation, of 2.5 to 5 W, and joined they are short by the sum. [A cure for overloads beside capacitors](imbalance-beside-a-loop.md) had an absence allow an island 5.3 W, in place of 25 W or more. It takes islands in which no unit can move, and whose loads are unchanged to the watt.

**Fix.** Still open in part. We undid that part of the cure, before any release had it. The bug that it mended takes a tuned capacitor, and puts a line some hundredths of a MW over. This one took no capacitor, and moved money or stopped the pool.
The old bound has room for five such islands at the least, if nobody was absent when the held region was last dispatched. If somebody was, each island was left 25 W short or more, and two are too many.

We built two more cures, and kept neither. Both patches are against `2938dc1b`, and have the surveys that gave these figures. The tuned grids are 1,133 small ones with a capacitor that all but cancels a loop.

1. *A wider bound, which passes the sum of those that the island's held pieces were left with* ([wider.patch](../../decisions/island-balance/wider.patch)). It takes more of the steps that agents already accept, so no message changes.
   It mends 50 islands, but not 250. Nor does it mend ten after two overlapping absences, or two after twelve, since the steps end at an imbalance of 500 W.
   And a region need only be in many pieces, and then stay away, to widen the imbalance for all the others. With 200 pieces, 19 dispatches of the tuned grids had a line over its rating where 3 had, and a region was left out of 62 where it had been of 26.
2. *A narrower bound, in proportion to the island's boundary buses* ([in-proportion.patch](../../decisions/island-balance/in-proportion.patch)). Each bus counts for 5 to 10 mW, up to today's bound, and the island's tree adds up the count. The bounds of joined islands then add up by themselves.
   No island was short, with up to 250 of them and after up to 22 absences. It also mends most of [the overloads beside capacitors](imbalance-beside-a-loop.md), and our survey of a leader's choice found nothing new. But it has three faults.
   - A small island's imbalance is then within what an agent must allow for arithmetic. Where an honest region of 4,000 MW had a loop that magnifies 900 times, replicas that all lie had every check pass $300 for an honest $35.
     [A later check](imbalance-hidden-beside-a-capacitor.md) has narrowed that way of hiding it. The margin would still be some five times the allowance, where it is hundreds of times in a small pool today, and allowances grow with a region's figures.
   - The fine steps of a long chain of absences leave no room at that size. After 22 absences a small island fitted exactly, and its price was anything from $0.15 to $24 for $0.
   - It changes a rule that proofs apply. Of 1,381 honest rounds that were made by today's rule, 1,031 would convict their leader by the new one. So it takes a new format, in which both rules are kept.

The second is the one to take up if there is ever a format 3. No wider bound can be a whole cure: a held region's outputs stay as they were published, and twenty islands that were each left 500 W short use up the 0.01 MW that a dispatch promises.

**Test.** `TestIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined`. `TestADozenIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined` and `TestTwoIslandsLeftDuringAnotherAbsenceAreNotShortOnceTheyAreJoined` are expected to fail.

**Cost.** A held region's line can again be overloaded by an absence's watts, beside a capacitor.
