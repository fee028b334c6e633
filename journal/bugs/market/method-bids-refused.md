# A scenario could not name the default method

**How it showed.** `"method": "bids"` was refused, though the help calls it that.

**Found by.** A test of real grids.

**Cause.** Only the flags knew the name.

**Fix.** `scenario.json` takes it too.

**Test.** `TestTheDefaultMethodMayBeNamed`. `TestBadScenariosNameTheirLine` had used that name for its unknown method.

**Cost.** None.
