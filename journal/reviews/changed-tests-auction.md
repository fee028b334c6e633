# Tests changed with [the auction's speed](../decisions/auction-speed.md)

- `TestAKeptFactorIsThatOfTheNextMarket` is now `TestAnAuctionEndsWithTheFactorOfItsMarginalOffers`, since no factor is kept. It has the same workload and tolerance, and works the columns out afresh.
- `TestACholeskyFactorSolvesAfterAnyChange` only follows the methods, which now change the factor in place.
- `TestVectorInstructionsGiveTheBitsOfThePlainLoops` covers the new loops too, and no longer prints the lists.

## The sparse take-back

`TestAnAgentWithThousandsOfPricedLinesLeavesTheWattsInButNotInSilence` is removed. It demanded that 2,800 priced lines leave the watts in, and they no longer do.
`TestOneAgentCannotLeaveTheWattsInOthersLimitsByThousandsOfPricedLines` has the same pool, and one in which the lines are fed. Nobody else has checked this yet.
