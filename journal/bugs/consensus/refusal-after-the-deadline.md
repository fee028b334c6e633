# A refusal came after the deadline

**How it showed.** Every agent was a second slow, and the leader stopped as the refusal fell due. The interval had no outcome until 60.2 s. Five of sixteen such
cases were late.

**Found by.** The review of 582b9f50.

**Cause.** A refusal fell due 4 s before the deadline. A leader may hold it up for 2 s, and its successor then needs three answers from slow agents.

**Fix.** It falls due 5.5 s before the deadline. That holds for one faulty replica, and [not for two](refusal-late-after-two-leaders.md).

**Test.** `TestRefusalIsCommittedByTheDeadlineThoughTheLeaderStopsAsItFallsDue` and `TestRefusalIsCommittedByTheDeadlineWheneverOneReplicaFails`.

**Cost.** An interval has 1.5 s less in which to be saved, and hurries as much sooner. The sum holds from a deadline of 55 s, and not 51.
