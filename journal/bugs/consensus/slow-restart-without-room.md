# A slow region that restarts in the hurry is left out where the sum has no room

**How it showed.** In drills of ten regions with a deadline of 51 s, the replicas were paused until the pool hurried. A region that was a second slow was then killed for a second, and was left out every time. The simulator shows the same at 55 and 57 s, and at 60 s while a large region is absent.

**Found by.** A tester, on real processes.

**Cause.** [The time to rejoin](slow-restart.md) is only what the sum of the time limits has room for. That is 1.825 s at a deadline of 60 s, 1 s at 57, 0.1 s at 55, and nothing below that or while a large region's audits need the room.

**Fix.** Still open. The room can only come from the rounds, and both ways of taking it were run in the simulator.

- Ending the rounds up to 2.75 s sooner while a large region is absent kept the slow region in. But `TestLongAuditsFitTheDeadlineThoughASecondRegionFailsAsThePoolHurries` then had its interval refused, which is worse than one region being held.
- Letting a pool hurry before a third of its deadline kept the region in from 53 s on, and at 51 s in two cases of three. A pool would hurry after 12.75 s and not 17 at that deadline, and sooner at 60 s too. Every region discloses its data when the pool hurries, so this was not adopted.
- [Lending the agent](slow-restart-without-room/loan.patch) whatever the interval has not used of the sum needs no sooner hurry, and keeps the sum true. At 55 s a loan must end by 27.8 s, or a hostile party would no longer fit.
  The test's agent is killed at 25.4 s and needs until about 32, so it was still left out. At that age and deadline, one of the two promises must give way, unless the rest of the sum gets shorter.

**Test.** `TestSlowRegionThatIsDownForASecondInTheHurryIsInTheDispatchAtAShortDeadline` and `TestSlowRegionThatRestartsInTheHurryStaysInWhileALargeRegionIsAbsent` are expected to fail.

**Cost.** None.
