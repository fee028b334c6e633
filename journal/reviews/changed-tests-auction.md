# Tests changed with [the auction's speed](../decisions/auction-speed.md)

- `TestAKeptFactorIsThatOfTheNextMarket` is now `TestAnAuctionEndsWithTheFactorOfItsMarginalOffers`, since no factor is kept. It has the same workload and tolerance, and works the columns out afresh.
- `TestACholeskyFactorSolvesAfterAnyChange` only follows the methods, which now change the factor in place.
- `TestVectorInstructionsGiveTheBitsOfThePlainLoops` covers the new loops too, and no longer prints the lists.
