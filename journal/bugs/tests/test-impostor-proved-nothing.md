# The test of an impostor passed without the check that it is named for

**How it showed.** With `everListed` taken out of `compareRosters`, it passed 20 runs of 20. The product was right.

**Found by.** The review of 582b9f50.

**Cause.** The impostor's forged frame made the visitor hang up before its amendments had left.

**Fix.** In a third case the impostor only listens.

**Test.** `TestImpostorAtAReplicasAddressLearnsNothingAndAmendsNothing` now fails without that check.

**Cost.** Only a test changed.
