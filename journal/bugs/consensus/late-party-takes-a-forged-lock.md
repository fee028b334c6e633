# One party that hears late of new keys can be used to have an interval refused

**How it showed.** A hostile leader had the agents sign a refusal of a feasible interval, and completed it with a key that had just been retired. It showed that lock to one honest party which had yet to hear of the amendment.
The interval was then refused, and the next was saved. If that party is a replica, nobody else need be down. If it is an agent, the pool must need it for its quorum.

**Found by.** A tester, on real processes, while attacking [the cure for such locks](../keys/retired-key-completes-a-certificate.md).

**Cause.** To that party the key is still in force, so it takes the lock, and may confirm or adopt it. The others doubt the lock, and cannot go on without that party until the time is up.

**Fix.** Still open. We tried letting a replica that has rejoined pass over the party's claim, as an earlier form of that cure did. That saved the interval if the party had only been shown the lock.
But the liar could as well have it confirm the lock, and the interval was then refused all the same. So we did not keep it. Destroy retired keys.

**Test.** `TestOneAgentThatHearsLateOfNewKeysCannotBeUsedToHaveAnIntervalRefused` is expected to fail.

**Cost.** None, since nothing is fixed.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
