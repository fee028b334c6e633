# A few agents that collude can have every interval refused

**How it showed.** Six agents of forty each answer a second late, and withhold their share of the seal once the one before has been left out. Every interval is refused, and nobody is named.
Four are enough with a replica's help. Twelve that only restart once do the same beside an agent and a replica that waste their time, and none of the twelve is ever left out.
Twelve that were each late with one answer once did too. With a replica's help they now draw an interval out to 58 s, but we did not get it refused again.

**Cause.** A seal takes every agent that the dispatch covers, and a colluder behaves well until its turn comes. So thirteen can force fourteen dispatches, which no deadline of a minute holds.
That much is inherent. But every agent has a clean sheet in each interval, so the same few can do it again.

**Fix.** Still open. One cure was tried. An agent that holds up a hurrying interval which is then refused becomes a suspect for a day, and all suspects are left out together once two agents have
held up another. Thirteen of forty then got up to three refusals, and the intervals after those were saved. But two faulty agents could have an honest region left out if it had once failed late,
and the first version had three more holes. So it is held back until somebody else has attacked it. Meanwhile the remedy is an amendment that removes the colluders.

**Test.** These are expected to fail: `TestAgentsWellUnderAThirdCannotHaveEveryIntervalRefused`, `TestAgentsWellUnderAThirdAndOneReplicaCannotHaveAnIntervalRefused`
and `TestAgentsThatEachStartOverOnceCannotKeepThePoolStopped`.

**Cost.** None so far. A refused interval leaves the last dispatch in force, and nothing is lost or wrong.
