# In a star, a refusal without the agents could come after the deadline

**How it showed.** In a drill, two agents of four were cut off, and the replicas stood in a `star` around replica 2. The refusal came at 22.6 s, with a deadline of 20 s.

**Found by.** A tester, on real processes, beside [a worse bug](star-never-refuses.md).

**Cause.** Without the agents, a refusal needs a signature from every replica, and only the hub could gather those. Each spoke that led first used up a whole turn.

**Fix.** The spokes now [reach each other by way of the hub](spoke-restarts-in-a-star.md) while the agents are away, so whoever leads can gather every signature.

**Test.** `TestRefusalIsCommittedByTheDeadlineThoughTheSpokesOfAStarLeadFirst`, for three and five replicas and every place of the hub.

**Cost.** That of the detours.
