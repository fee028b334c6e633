# A held region's cost keeps the awards that an amendment dropped

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it showed.** A region with an award of 50 MW at $10 went down, and the pool replaced that product. Its `cost` kept the $500/h. A rerun then refused its honest export, as one that it had not signed for.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** A refit drops the awards, and the check of an export added up only those that were left.

**Fix.** After a change of products, that check lets a held cost be higher by at most what the region offered of products in which it has no award. Against the dispatch that covered it, the check is as exact as before.
See `TestAnExportIsNotBlamedForAwardsThatAnAmendmentDropped`.
That first missed products that were taken away and then brought back, which a test of held regions on a real pool found: `TestAwardsMayBeLostThoughTheirProductsHaveComeBack`.

**What stays open.** The `cost` itself, since nothing that a region signs says what an award cost. To sign that would show its offers' prices to its auditors, and was not built.
`TestAHeldCostHasNothingForAnAwardThatWasDropped` is expected to fail.
