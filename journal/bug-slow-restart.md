# A slow region that restarted was left out

**How it showed.** An agent whose answers were a second late, and which restarted just after the opening, was left out in ten drills of ten. Either trouble alone cost it nothing.

**Cause.** The agent needs three slow trips merely to rejoin, and its clock ran meanwhile. Its next three answers then had no allowed delay.

**Fix.** Until the pool hurries, an agent that says it has just started has its time afresh, once in an interval. And only the first answer that it repeats lacks the allowed delay, since the sum of the time limits counts the other two in full.

Still open once the pool hurries: such a region then stays in if it restarts at once, but not if it is down for a second. The sum has no room for a liar to have its time afresh then, so that was not tried.

**Test.** `TestSlowRegionThatRestartsIsInTheDispatch`, `TestSlowRegionThatRestartsAtOnceInTheHurryIsInTheDispatch` and `TestAnAgentThatHasJustStartedHasItsTimeAfreshOnceAndNotInTheHurry`.
`TestAgentThatSaysItHasRestartedGainsNoneOfTheReserve` plays a liar. `TestSlowRegionThatIsDownForASecondInTheHurryIsInTheDispatch` is expected to fail.

**Cost.** By arithmetic, a liar gains one patience before the pool hurries, and 2.1 s for each restart. The sum is unchanged, because time that is given back no longer puts off the central solve.
