# Agents that started during a leap of every clock took the running replicas with them

**How it showed.** In the simulator every clock leapt a day ahead for ten seconds, and the agents restarted meanwhile. The replicas had run throughout, and yet the pool used up the coming day, to interval 4,320.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [The cure for clocks that stood still](clocks-that-stood-still.md) let a replica follow a quorum of the agents' clocks at any time, since those follow no leap. But a process that starts takes its system's time.

**Fix.** A replica follows only those agents whose clocks have been more than the patience ahead of its own ever since it started. That is so if it started behind, and not if they have leapt.

**Test.** `TestAgentsThatStartDuringALeapOfEveryClockUseUpNoFuture` and `TestOnlyAgentsThatWereAheadFromTheStartCanMoveAReplicasClock`.

**Cost.** Replicas whose machines were suspended take the time on waking for a leap, as they did before that cure. If most of them do, they must be restarted.
