# A slow region that restarts in the hurry is left out where the sum has no room

**How it showed.** In drills of ten regions with a deadline of 51 s, the replicas were paused until the pool hurried. A region that was a second slow was then killed for a second, and was left out every time. The simulator shows the same at 55 and 57 s, and at 60 s while a large region is absent.

**Found by.** A tester, on real processes.

**Cause.** [The time to rejoin](slow-restart.md) is only what the sum of the time limits has room for. That is 1.825 s at a deadline of 60 s, 1 s at 57, 0.1 s at 55, and nothing below that or while a large region's audits need the room.

**What was tried first.** The room can only come from the rounds, and both ways of taking it were run in the simulator.

- Ending the rounds up to 2.75 s sooner while a large region is absent kept the slow region in. But `TestLongAuditsFitTheDeadlineThoughASecondRegionFailsAsThePoolHurries` then had its interval refused, which is worse than one region being held.
- Letting a pool hurry before a third of its deadline kept the region in from 53 s on, and at 51 s in two cases of three. A pool would hurry after 12.75 s and not 17 at that deadline, and sooner at 60 s too. Every region discloses its data when the pool hurries, so this was not adopted.
- [Lending the agent](slow-restart-without-room/loan.patch) whatever the interval has not used of the sum needs no sooner hurry, and keeps the sum true. At 55 s a loan must end by 27.8 s, or a hostile party would no longer fit.
  The test's agent is killed at 25.4 s and needs until about 32, so it was still left out. At that age and deadline, one of the two promises must give way, unless the rest of the sum gets shorter.

**Fix.** The second of those, with the rule that shared out the room deleted. The time to rejoin is always two allowed delays, and is a row of the sum like any other.
A restart in the hurry no longer has a price, since a second one is not allowed anyway. That had cost the third case at 51 s its last 0.3 s, by our arithmetic.

The pool hurries when the sum needs it to, if that leaves the rounds 2 s more than one leader's share. Otherwise the sum cannot hold, and it hurries at a third as before.

| three replicas | before | now |
| --- | --- | --- |
| the pool hurries, at a deadline of 60 s | 20 s | 19.45 s |
| at 55 s | 18.3 s | 15.7 s |
| the sum holds from | 55 s | 48 s |

A floor of a quarter of the deadline would have needed 56 s with five replicas. This one gives those 51 s, which is what the promises name.
A very large region's absence may now end the rounds before 11.5 s: from 7,600 lines on and at 9.15 s at the soonest, or with five replicas from 5,700 and at 6.95 s.
We first kept the 11.5 s. The sum then failed by up to 4.55 s if a second region failed too, and a refusal is worse than a disclosure.

**A wrong guess.** We first only topped the allowance up to two allowed delays. That gave a region less than before if it had some left, and the test with a large absent region failed.

**Test.** `TestSlowRegionThatIsDownForASecondInTheHurryIsInTheDispatchAtAShortDeadline`, at deadlines from 51 s. Under 48 s the patience is less than the 4 s for which that region is unheard.

**Cost.** Rounds that last so long end in a central solve a little sooner, and the regions then disclose their data.

## What a liar might try

- Take the 2.1 s at a deadline under 48 s, where it used to get none.
- As the first leader at 48 s, or while a very large region is absent, use its share so that the rounds outlast their time, and see every region's data.
- Restart before the pool hurries but after a large region's absence has ended the rounds, and so have its whole time afresh.
