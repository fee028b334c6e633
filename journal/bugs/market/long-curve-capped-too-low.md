# A cap lowered offers that were under it

**How it showed.** A cap of $1,000 moved a price from $500 to $190.

**Found by.** A test of offer caps.

**Cause.** A curve of 64 points needs 65 if the last alone is over the cap. `Clamp` dropped the crossing.

**Fix.** It drops the last point, since a curve is flat beyond its end. A unit that its curve rates is then bid with its limits.

**Test.** `TestTheLongestCurveKeepsItsPricesBelowACap` and `TestACapDoesNotDerateAUnitThatTheLongestCurveRates`.

**Cost.** None.
