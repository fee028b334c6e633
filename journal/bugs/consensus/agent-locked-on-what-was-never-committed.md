# An agent that confirmed what was never committed may not be released after a change of keys

**How it showed.** In the simulator, with four agents, replica 3 has replica 1 and agent 1 confirm a refusal. Agent 1 stops. The liar has replica 2 and the other three agents certify a second refusal, and then has that certified again by the replicas alone. Both honest replicas confirm this last lock. A replica's key is changed, the liar falls silent, and agent 1 returns while agent 4 is away. A quorum and a majority are up, and nothing is committed. The pool goes on if no key is changed, or if agent 4 returns in place of agent 1.

**Found by.** An attack on the cure for [a replica that adopts an older lock](replica-adopts-an-older-lock.md).

**Cause.** A lock by retired keys [releases a voter](lock-that-one-replica-vouches-for.md) that has confirmed another only if it has signed for a refusal since. Every replica has, but an agent need not have. The certificate that the other agents signed would release agent 1, but each party keeps only its latest lock. So each such agent counts as one more fault until the interval is closed. They are under a third, since a quorum certified the second refusal without them.

**Fix.** Still open. The pool goes on once a quorum is up without those agents. We weighed two cures, and built neither.

- The agent could heed such a lock if a majority of the replicas send it. But an honest replica that has yet to get the amendment takes a forged lock for genuine, and with the liar it is a majority. The agent's lock is then all that protects a committed outcome, so this could give an interval two.
- Each replica could store the latest lock that agents have signed beside its own, and a leader could put that forward too. That is safe, since such a lock is genuine, and it would cure this run. But it needs a leader to try a lock that is older than its own, and the witnesses to pass it on, which we have not designed.

**Test.** `TestAnAgentThatConfirmedWhatWasNeverCommittedIsReleasedAfterAChangeOfKeys` is expected to fail.

**Cost.** None.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
