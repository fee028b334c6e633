# Two hostile leaders in a row can put a refusal off until after the deadline

**How it showed.** With five replicas and every agent a second slow, two leaders in a row sent only heartbeats as the refusal fell due. It was committed at up
to 63.7 s. If they merely stop, it comes by 59.7 s.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The 5.5 s that are [left for a refusal](refusal-after-the-deadline.md) hold one wasted turn. Nothing wrong is served meanwhile: the last dispatch
stays in force.

**Fix.** Still open. We tried ending each of the first two turns after 1.5 s in which nothing happens. That brought the test from 62.7 s to 60.2, and it would not help against leaders that
put a refusal forward and then drop it. Each of those can use two answers of the slow agents, and each successor needs a third to take its seat, so three turns need nearly 9 s.
A refusal that fell due that much sooner would leave the sum no room at 60 s, and so lose dispatches for the sake of a punctual refusal.

**Test.** `TestRefusalIsCommittedByTheDeadlineThoughTwoLeadersInARowHoldItUp`, which is expected to fail.

**Cost.** None yet.
