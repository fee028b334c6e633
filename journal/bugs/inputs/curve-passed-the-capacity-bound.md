# A curve that set a unit's pmax passed the bound on capacity

**How it showed.** A unit had a placeholder for its limit. A curve in kW got 204 despite `max_capacity_jump_mw`, and the unit of 60 MW made 90.

**Found by.** A test of the operator's procedures, on real processes.

**Cause.** The sum of pmax was checked only if the inputs had `offers`.

**Fix.** It is checked too if one of their curves changes a pmax. A unit's first curve is no jump, and one that keeps its pmax is not kept out by a planned derating.

**Test.** `TestACurveThatSetsAUnitsLimitIsHeldToTheBoundOnCapacity`.

**Cost.** None.
