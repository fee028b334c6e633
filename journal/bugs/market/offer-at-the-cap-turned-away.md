# A polynomial that ended at the cap was turned away

**How it showed.** c2 = 1.1, c1 = 120 and pmax = 400 got 422 under a cap of $1,000.

**Found by.** A test of offer caps.

**Cause.** The product passes 1,000 in its last binary digit.

**Fix.** The check allows 10⁻¹⁵ of the terms, at the cap and at the floor.

**Test.** `TestAPolynomialMayEndExactlyAtALimit`.

**Cost.** None.
