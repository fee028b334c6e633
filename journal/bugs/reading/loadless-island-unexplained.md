# Honest prices in an island with no load were called unexplained

**How it showed.** A station exported only over a link, with losses, and a named contingency lost one of its units. Its prices had $0.08 unexplained.

**Found by.** A test of the splits of prices.

**Cause.** Buses count alike in such an island, and the unit's lead counted as one. It has no loss part to take off.

**Fix.** A lead has no share.

**Test.** `TestThePricesOfAnIslandWithNoLoadAreExplained`.

**Cost.** None.
