# An agent with a wrong clock costs no more than a silent one

**The problem.** On separate machines, the earlier version took 13.6 s for an interval with agents' clocks 70 s fast, and 5.9 s with them 30 s slow.
The fast agents answered every round, and then declined each dispatch as past its deadline. They also opened the next interval early, on old inputs,
and did not open it again. No log, metric or line of `status` had the word "clock".

**What we did.** An agent has an interval open only while its clock says so. Past the deadline it leaves. If its clock is put back to before the
opening it leaves too, unless it has acted on a round, and its operator may send inputs again. It then opens afresh, as after a restart.

We thought that was all, since such an agent is then silent. It is not: it still sends heartbeats, so the pool waited the whole patience in *every*
interval, where it waits for a silent one only once. So a replica now reads from each heartbeat whether the agent's own clock rules the interval out.
Seconds in the simulator, with 4 regions and a 60 s deadline:

| the agent | first interval | the next |
| --- | --- | --- |
| falls silent in the first | 5.34 | 0.82 |
| 30 s slow, or an hour fast; leaving alone | 5.26 | 5.24 |
| 70 s fast; leaving alone | 5.44 | 5.44 |
| any of those three, and the replicas read its clock | 0.80 to 0.84 | 0.82 to 0.84 |

(The two middle rows are from before agents had a chess clock, when a silent one cost 5.26 and 0.76.) A clock that is slow by about the patience or
less is waited for, like any slow agent.

**Not chosen.** An agent could go by the replicas' time, and never be absent. But its own clock is what keeps bad replicas from having a dispatch sealed late,
or the future refused. A replica could judge by the offset from its own clock; then one wrong replica finds every agent wrong.

**Seeing it.** Heartbeats carry the sender's time, so each replica knows every peer's offset, too low by one trip. `status` and the alert measure
from the median, for the same reason: with the leader a day behind, they name the leader and not the forty others. The time of a sync is the median
of the last nine, taken at the file, since a slow disk looks like a slow link to everyone else.
