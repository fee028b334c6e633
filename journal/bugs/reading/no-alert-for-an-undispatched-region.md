# No alert fired for an undispatched region

**How it showed.** A region could be undispatched, with its ties counted as open, for interval after interval, and none of the alerts on the replicas' figures fired.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The alerts looked only at regions that were held or stale. An undispatched region is neither.

**Fix.** The alert `TielineRegionsUndispatched` fires at once, and the runbook says what to do.

**Test.** The case "a region is undispatched" in `deploy/prometheus/alerts_test.yml`, which `scripts/check-deploy` runs.

**Cost.** A pool that begins without all its regions has this alert until they have all joined.
