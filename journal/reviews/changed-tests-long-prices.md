# Tests that changed with long prices

Their data no longer stall the central solve, [which now prices them](../decisions/long-prices.md).

| test | change |
| --- | --- |
| `TestATunerCannotCostAPlainNeighbourTheOptimum` | Not an open bug, and also played without forcing the central solve. **Looser:** its prices are judged to 10⁻¹⁰ of the largest, or $3.24, since one bit of a reactance moves them by $0.15. They are out by $0.29. |
| all that use `playFlooded` | **Looser** where a price is over 5 × 10⁸: to 10⁻⁸ of the largest. |
| `TestAHeldRegionsMagnifiedRowCannotHaveAPlainNeighbourLeftOut` | Not an open bug, and else as it was. |
| `TestAMagnifiedOutageWhosePricesAreLongStallsNoCentralSolve`, `TestAnOutageThatIsMagnifiedOnlyInsideItsRegionIsPricedToo`, `TestOneMagnifiedOutageMayHaveAnyNumberOfPairs` (all renamed), `TestARowThatWasSavedEarlierCannotHaveAnHonestRegionLeftOut`, `TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded` | The same data must now have every pair priced, and no flood. `TestAFloodByNumberListsEveryOverloadAndKeepsThePlainPairs` has a flood by number instead. |
| `TestAPlainNeighbourThatOneRegionFloodsHasEveryOverloadListed`, `TestARegionThatTwoRegionsOutagesFloodListsTheWorseOfThem`, all that use `stalling` | They still flood, by ten times the factor and a shift of 10⁶ MW. But for the first, region 2 has lost the ratings that this would flood too. |
| all that use `withVastLoop` | Its factor is 40,000, and was 400. |
| `TestARegionThatMagnifiesAFlowBeyondPublishingIsTheOneLeftOut` (renamed), `TestARegionWhoseStandInIsAbsurdCanStillBeLeftOut` | A flow stalls them, and not a price. The first also demands that its old data leave nobody out. |
| in `sim`, all that use `floodedRow`, and `TestBothEndsSealTheOverloadsThatAFloodLeavesOnTheirTies` | The shift is 4,000 times as large. That would make region 1 absurd, so `floodedRow` is tuned only as that falls silent, and by lines, since ties cannot change. |
| `TestMalformedSumsAreRejected` | A pair's overload is tried at twice its new bound, and a rating's at twice the old. |

**Checked by someone else,** by reading. The two tests that use `unratedThrough` had lost their point, since the honest region no longer had a pair for its neighbour to magnify.
`TestANeighboursCapacitorCannotMakeARatedLineAbsurd` puts that back, and passes. The first two rows are looser only for prices that no dispatch could have before, and a closed form stands behind them. The rest are as strict.
