# A pair in a third region's name was checked by nobody

**How it showed.** Replicas that all lied invented an N-1 pair on a tie between regions 1 and 2, and named region 3 as its owner. Every honest agent sealed a dispatch that cost
$614,500 an hour for $580,000, and listed no limit. In a central solve, one leader with honest witnesses renamed real pairs in the same way, and so hid two overloads of 1,000 MW.

**Found by.** The review of 582b9f50.

**Cause.** A tie's two ends counted such a pair's price and overload, whatever region it named. But only the region that it named would audit it or list it, and that region was never told of it.

**Fix.** A priced sum must name a tie under the region of its From end (`Boundary.checkNet`), as a rating already had to. Only pairs on a region's own lines and ties can loosen its limits.

**Test.** `TestAllReplicasTogetherCannotPriceATieInAThirdRegionsName` and `TestLeaderCannotHideATiesOverloadInAThirdRegionsName`.

**Cost.** It changes a rule that others check, in format 2.
