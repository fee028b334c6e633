# A rerun shared out a held region's losses wrongly

**How it showed.** Honest exports did not give the saved dispatch, which breaks P84. An output was 0.29 MW off with a region held in two islands, and 1.6 MW if a far end had also opened one of its ties.

**Cause.** A dispatch has only the sum of what a region's buses take. The rerun shared that by all the region's weights, as if it had been in one island with every tie closed.

**Fix.** The rerun also reads the last dispatch that covered the region. That lists its closed ties and its links with their MW, and each piece took what it had left over.
Publishing each piece's share would have changed the seal and every verifier, for a figure that the ledger already implies.

**Test.** `TestARegionThatIsHeldInSeveralLossyIslandsIsRerunExactly`, in `internal/offline/rerun`.
