# A rerun took its market from a held first region

**How it showed.** Region 1 was absent while an amendment turned losses on. `solve --pool` took every export, and then said that an honest region would not converge.

**Found by.** A test of reruns on real processes.

**Cause.** A held region's data are put under the market in which it last bid, and the solver takes the pool's market from the first region's data.

**Fix.** Only the stand-in is made under the old market. The solver gets every region's data under the interval's own.

**Test.** `TestARerunIsNotUnderTheMarketInWhichItsFirstRegionLastBid`.

**Cost.** None.
