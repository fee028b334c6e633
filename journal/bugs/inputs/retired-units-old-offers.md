# The old offers of a retired unit kept all later files out

**How it showed.** A feed added rows to `offers.csv`, and a unit was then taken out of service in the region's file. The feed stopped offering it, but at its next row for any other unit all the files were turned away, loads included.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [The check for offers of such units](offer-for-dead-unit.md) looked at every row of a changed file, and so at those from when the unit ran.

**Fix.** Rows that the last good files had too are passed over.

**Test.** `TestTheOldOffersOfARetiredUnitKeepNoLaterInputsOut`.

**Cost.** None. An agent with no copy of its earlier files still turns those rows away, and names the unit.
