# In a star, a refusal without the agents can come after the deadline

**How it showed.** In a drill, two agents of four were cut off, and the replicas stood in a `star` around replica 2. The refusal came at 22.6 s, with a deadline of 20 s.

**Found by.** A tester, on real processes, beside [a worse bug](bug-star-never-refuses.md).

**Cause.** Without the agents, a refusal needs a signature from every replica, and only the hub can gather those. Each spoke that leads first uses up a whole turn.

**Fix.** Still open. A leader that hears neither a quorum of the agents nor every replica could resign at once. But turns would then spin for as long as the agents and one replica were down, unless replicas also told each other whom they hear. That was not tried.

**Test.** `TestRefusalIsCommittedByTheDeadlineThoughTheSpokesOfAStarLeadFirst` is expected to fail.

**Cost.** None.
