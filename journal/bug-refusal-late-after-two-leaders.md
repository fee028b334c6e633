# Two hostile leaders in a row can put a refusal off until after the deadline

**How it showed.** With five replicas and every agent a second slow, two leaders in a row sent only heartbeats as the refusal fell due. It was committed at up
to 63.7 s. If they merely stop, it comes by 59.7 s.

**Cause.** The 5.5 s that are [left for a refusal](bug-refusal-after-the-deadline.md) hold one wasted turn. Nothing wrong is served meanwhile: the last dispatch
stays in force.

**Fix.** Still open. We tried no change. A refusal that fell due 4 s sooner would leave the sum no room at 60 s. The replicas
would have to put a refusal forward without waiting for a leader.

**Test.** `TestRefusalIsCommittedByTheDeadlineThoughTwoLeadersInARowHoldItUp`, which is expected to fail.

**Cost.** None yet.
