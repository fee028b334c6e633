# An undispatched gateway holder stopped a pool that may lose its unit

**How it showed.** While that founder was late, every leader found that its dispatch failed its check.

**Found by.** A test of the fixes for wrong figures.

**Cause.** The holder's part has prices for its gateways, but no units. The check wanted an own price for each unit that a contingency loses.

**Fix.** From format 4, an undispatched region must list no such price.

**Test.** `TestAPoolGoesOnWhileAnUndispatchedHoldersUnitMayBeLost`.

**Cost.** None. A pool has the bug until it switches to format 4.
