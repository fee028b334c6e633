# One party can make every region disclose all its data (open)

**How it showed.** An agent says that it has not converged until the rounds give way to a central solve. The replicas then have every load, offer and line, and nobody is named. A leader can do the same by stalling.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** The central solve is what keeps one party from stopping the pool, and a staller [cannot be told from its victims](../../decisions/hostile-regions.md).

**Cure.** [We found none](../../decisions/naming-limits.md#forced-disclosure). [The decision on privacy](../../decisions/privacy.md) has what else is revealed.

**Test.** `TestOneAgentCannotMakeEveryRegionDiscloseItsData`, which is expected to fail.
