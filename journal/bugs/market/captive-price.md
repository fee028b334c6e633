# A neighbour could name the price of an absent region's imports

**How it showed.** A region imported 1,000 MW from its only neighbour, and its agent went down. The neighbour opened its other tie and asked $900,000/MWh, which came to $900 million an hour.

**Found by.** The review of 582b9f50.

**Cause.** A tie to an absent region was valued at the price of its other end, without bound. A held region cannot cut its load, as it would have at the shortage price.

**Fix.** Such a tie is valued between minus `surplus_price` and `shortage_price` (`Boundary.Exchanges`). A pool that leaves out one of those has no bound on that side.
A region can still earn half a tie's rent by going absent, or leave a stand-in that pins its neighbours' flows. It could do as much by a false limit, which nobody can tell from a true one.

**Test.** `TestANeighbourCannotNameThePriceOfAnAbsentRegionsImports`. The simulator's referee and `check/money.py` have the new rule.

**Cost.** It also changes honest settlements, where congestion takes the price beside an absent region beyond those bounds.
