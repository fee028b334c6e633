# A leader can tell lies that leave no proof (open)

**How it showed.** A leader lies by any amount about a named contingency, a bridge, a breaker, a central solve, reserves or exchanges. Nobody acts on the round and the leader loses its turn, but it leads again.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** A proof of a wrong update is [checked without a solve](../../decisions/checking-updates.md#lies-that-leave-no-proof), from evidence that has room for two branches.

**Cure.** None has been tried.

**Test.** `TestALeaderThatMisstatesANamedContingencyIsNamed` and `TestALeaderThatPublishesFalseReservesIsNamed`, which are expected to fail.
