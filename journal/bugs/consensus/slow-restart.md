# A slow region that restarted was left out

**How it showed.** An agent whose answers were a second late, and which restarted just after the opening, was left out in ten drills of ten. Either trouble alone cost it nothing.

**Found by.** The review of 582b9f50.

**Cause.** The agent needs three slow trips merely to rejoin, and its clock ran meanwhile. Its next three answers then had no allowed delay.

**Fix.** Until the pool hurries, an agent that says it has just started has its time afresh, once in an interval. And only the first answer that it repeats lacks the allowed delay, since the sum of the time limits counts the other two in full.

Once the pool hurried, such a region still stayed in only if it restarted at once, and not if it was down for a second. That took 5.6 s of an allowance of 3.95. A liar can do all that this region does and then withhold its seal,
so the difference has to be in the sum. An agent that says it has just started is now given two allowed delays more, once in an interval, as far as the sum has room when the pool hurries as soon as it may.
That is 1.825 s at a deadline of 60 s, and next to nothing at the shortest deadline or while a large region is absent, where [the bug is still open](slow-restart-without-room.md). A slow region that is down for much over a second is then still gone for longer than its patience.

**Test.** `TestSlowRegionThatRestartsIsInTheDispatch`, `TestSlowRegionThatRestartsAtOnceInTheHurryIsInTheDispatch`, `TestSlowRegionThatIsDownForASecondInTheHurryIsInTheDispatch`,
`TestAnAgentThatHasJustStartedHasItsTimeAfreshOnceAndNotInTheHurry` and `TestAnAgentThatRestartsInTheHurryIsGivenTimeToRejoinOnce`.
`TestAgentThatSaysItHasRestartedGainsNoneOfTheReserve` and `TestAgentThatTakesTheTimeToRejoinLeavesTheMargin` play a liar.

**Cost.** By arithmetic, a liar gains one patience before the pool hurries, and 2.1 s for each restart. That leaves the sum unchanged, because time that is given back no longer puts off the central solve.
For the time to rejoin, the pool hurries after 20 s and not 22.2. The shortest deadline is as it was.
