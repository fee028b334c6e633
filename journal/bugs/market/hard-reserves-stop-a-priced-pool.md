# One obligation could stop a pool that had every penalty price

**How it showed.** With `"reserves": [{"direction": "up"}]`, 5 MW that nobody offered had every interval refused.

**Found by.** A review of the defaults that only a warning or a document covered.

**Cause.** A product with no `shortfall` is a hard requirement, and any region may add to it.

**Fix.** With any penalty price, `pool assemble`, `init`, `propose` and `consent` refuse such a product, and say what to add. An older pool that has one can be amended in other ways, but cannot switch to format 4. No price is invented. `solve` and `drill` still take it.

**Test.** `reserves.txtar`, `named.txtar` and `TestAPricedPoolAddsAShortfallBeforeItSwitches`.

**Cost.** A pool that wants a hard requirement must have hard limits throughout.
