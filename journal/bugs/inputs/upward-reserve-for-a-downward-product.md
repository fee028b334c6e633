# A case's upward reserve went to a downward product

**How it showed.** If the first product of `market.json` was downward, it got the offers and requirements of `mpc.reserves`, with no word.

**Found by.** A test of operators' own files.

**Cause.** Those are for product 1, whose direction was not checked.

**Fix.** Such a market is refused.

**Test.** `TestACasesUpwardReserveIsNotGivenToADownwardProduct`.

**Cost.** None.
