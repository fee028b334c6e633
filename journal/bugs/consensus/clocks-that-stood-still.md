# Parties that started on an old time stayed stopped once their clocks were right

**How it showed.** After a power cut the replicas started on the time at which it began, and were set right seconds later. They took that for a leap, and the pool saved nothing until someone restarted them. A second reading found the same with the agents: if their clocks had stood still and the replicas' had not, no interval was committed again.

**Found by.** The review of 582b9f50.

**Cause.** A party follows a step forward only as far as the next interval's deadline, and no outcome could come to correct it.

**Fix.** A replica also moves on to a time that a quorum of the agents' clocks have shown, and never past its system's. Their clocks follow no leap either, [unless they start during it](replicas-followed-agents-into-a-leap.md). An agent moves on to a time that a majority of the replicas tell it, but only until an outcome has borne out its own clock, since the agents are what stops replicas that start during a leap. If the clocks of both stood still, the correction cannot be told from a leap of them all, and `TielineClockLeapt` asks for a restart.

**Test.** `TestPoolGoesOnOnceItsAgentsClocksThatStoppedInAnOutageAreRight`, `TestPoolGoesOnOnceClocksThatStoppedInAnOutageAreRight` and `TestReplicasThatStartOnAnOldTimeGoOnOnceTheirClocksAreRight`.

**Cost.** A replica's status to an agent has one more field. If every clock leaps while most replicas start, agents that have seen no outcome since their own start now follow them.
