# A link that loses nearly all can have a helping region left out (open)

**How it showed.** In one of 3,000 random pools with absurd links, an honest region was left out while a held exchange gave way. Format 3 does the same.

**Found by.** A test of [the split of a curtailment](../../decisions/split-of-a-curtailment.md).

**Cause.** A link loses 99.99%. So the 4.7 W by which the island behind it gives way are 47 kW in the others. `checkExhausted` lets a region be only 2 kW from its bound. That takes a loss of over 99.7%.

**Cure.** None has been built. No region sees the worth that would size that tolerance. `checkBounds` seems to make the check needless, so it could go.

**Test.** `TestNoRegionIsLeftOutBecauseItsHelpIsNearlyAllLost`, which is expected to fail.
