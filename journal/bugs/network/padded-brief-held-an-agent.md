# A padded brief kept an agent computing for over a minute

**How it showed.** A hostile leader made up the other regions' lists of outages, as closed breakers that carry nothing. On Westmark a brief of 395 kB held an
agent's loop for 11.8 s, and one of 2.1 MB for 75.6 s. One header could do that to enough agents to deny a quorum.

**Found by.** The review of 582b9f50.

**Cause.** An agent checks its brief before any witness has vouched for the dispatch. It did so in one step of its only loop, at about 1.8 ms for each breaker.

**Fix.** The check goes in steps, between which the agent answers others, and it ends with the leader's turn. Our first steps took 1.2 s, which is more than an
answer may be late, and each audited region's brief had a step of its own. Now all the briefs of a dispatch share one budget, in which a breaker counts eight
times.

**Test.** `TestLeaderCannotKeepAnAgentComputingWithAPaddedBrief` measures the longest step in processor time. It is 0.18 s.
`TestTheBriefsOfOneDispatchShareAStepsBudget` tests the sharing.

**Cost.** An honest brief waits up to one tick of the agent for every 64 breakers in it. A hostile leader can still keep an agent's processor busy for its own
turn, with up to four dispatches at once, and is not named.
