# True exports did not rerun after a change of market

**How it showed.** Losses were turned off while a region was held. The rerun differed by 5.4 MW.

**Found by.** A test of the amendments.

**Cause.** The held region's stand-in was made again under the interval's market, and not the one in which it had signed.

**Fix.** If the pool has ever had another market, the rerun fetches the dispatch that last covered the region, and uses that one's roster.

**Test.** `TestARegionThatIsHeldAcrossAChangeOfMarketIsRerunExactly`.

**Cost.** Such a rerun needs that dispatch too.
