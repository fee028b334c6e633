# A pool that is short of processors has its intervals refused

**How it showed.** On an overloaded machine 25 of 192 intervals were refused, and [8,000 agents](../../decisions/many-machines.md) saved nothing. Nor do 4,000 [under N-1](../../decisions/pairs.md).
With a fifth of a core, 400 handshakes [all time out together](../../decisions/test-time.md).

**Found by.** The review of 582b9f50.

**Cause.** The time limits follow from the deadline, and not from the machine. Work that is given up is begun again, so a pool that falls behind does not catch up.

**Fix.** Still open in part. [Lateness no longer makes work](../../decisions/lateness.md), and 400 agents under N-1 save every interval on two cores. A pool whose solves alone take much of the deadline is [still refused](long-jobs-and-a-deserter.md). We have not tried the large pools again.

A server works on the first flights of only as many handshakes as it has processors, so it ends some before it begins the rest. On a simulated processor that needs 40 ms for each, none of 400 got a link before, and over 100 do now.
It holds no turn while it waits for a client. A bound on whole handshakes would let a few liars that stall keep everyone out.

A leader's share also [grows with the pool's lag](../../decisions/lag.md), since a turn could end with its dispatch all but sealed.
With that, 400 agents and 9,000 buses on one core still had their cold interval refused, with a notice after 57 s. A round took 7 s there, and the central solve 16.
We did not see such a pool to its recovery.

A refused interval's rounds are [no longer begun again](../../decisions/after-a-refusal.md), so a pool that can save a warm interval comes to save one.

**Test.** `TestAPoolWhoseAgentsAreAllSlowSavesItsInterval` and `TestHandshakesAtAStarvedServerDoNotAllTimeOutTogether`. `TestAnOverloadedPoolRefusesOnTimeAndRecoversByItself` has jobs of half a deadline, and needed no fix. `TestPoolWhoseEveryJobIsLongIsSavedAndSaysSo` plays slow replicas in the simulator.

`TestAgentsThatNeedASeventhOfTheirProcessorKeepUp` is expected to fail. Seven simulated agents share a processor that needs 40 ms a message, so a calm interval's 70 messages take 2.8 s of 20.
The replicas repeat what is not yet answered, and send over 1,600 instead, mostly `NewView`, `Decision` and `Notice`. The agents are 46, 92 and 179 s behind after three intervals, and only the first is saved.
The model charges a repeat as much as a new message, and its queue has no bound, so it is harsher than a real machine.

**Cost.** None yet.
