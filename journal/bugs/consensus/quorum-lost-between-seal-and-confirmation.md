# An interval stays unknown if its quorum is lost between the seal and the confirmations

**How it showed.** Two agents of five were killed just after they had sealed a dispatch. Every replica stayed up, and yet that interval and the next stayed unknown until the agents returned. Earlier builds refused both. With one agent on a line with a round trip of 0.9 s, a kill 700 ms after the others had sealed still did it.

**Found by.** A tester, on real processes.

**Cause.** The replicas [confirm before the agents do](../keys/retired-key-completes-a-dispatch.md). Once the leader has given its receipt it is locked, and the replicas cannot refuse by themselves. It gave that receipt when the slowest share of the seal came, if it had heard a quorum in the last 2 s. It counted even agents whose links had since closed.

**Fix.** Still open, but narrower. The leader now counts no agent whose link has closed, until it hears from that agent again. That is safe, since it only withholds a signature. So an interval is refused again if the agents' processes end and the leader learns of that before the seal is whole.

Two cases remain. The agents may go so late that the leader cannot have heard of it, which is about one round trip in each interval. Or they may fall silent with their links open, as in a power cut, up to 2 s before the seal is whole. A shorter wait would narrow the second, but would hold up every dispatch that has to wait for a slow agent, and we did not try it.

No safe cure exists for the first. A leader that has given its receipt cannot know whether a liar has used it to gather the agents' confirmations, in which case the dispatch is committed. A refusal would then give the interval two outcomes, which is [the bug that this order cures](../keys/retired-key-completes-a-dispatch.md).

**Test.** `TestAnIntervalIsRefusedIfItsQuorumHangsUpBeforeTheLastShareOfTheSeal` and `TestALeaderGivesNoFirstReceiptWhileClosedLinksLeaveItNoQuorum` show what is cured, and the tester's pool with the slow agent now refuses both intervals, if the two are killed as soon as they have sealed. `TestAnIntervalIsRefusedThoughItsQuorumFallsSilentBetweenSealingAndConfirming` is expected to fail.

**Cost.** If the leader alone loses its links to a third of the agents at that moment, the dispatch waits until it hears them again, or until the next leader takes over.

**In format 3.** No design removes this, so it is now [a stated limit](../../../SECURITY.md#what-no-agreement-protocol-can-do), and [its tests pin it](../../reviews/changed-tests-commit.md).
