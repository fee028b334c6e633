# Tests that changed with the bound on guarded outages

All are in `internal/power/solver/coordinator` unless another package is named. A second reader compared the old and new bodies, and found each as strict, or stricter.

| test | change |
| --- | --- |
| `TestAnOutageWithAFactorOfTensOfThousandsIsGuardedAgainst` | It lost its mark as an open bug. |
| `TestAnOutageThatLeavesASingularNetworkIsSkippedAndCounted` | It demands a priced pair up to a factor of 100,000, where it forbade one above 10,000. It keeps its factors, and adds some on each side of the new bound. |
| `gridtest.CheckSecure` | It holds pairs to their ratings up to that factor too. |
| `TestAClaimCannotShadeAFlowThatOthersCheckTheirPairsBy` | A rest of 1 kW must be invalid, where one of 1,000 MW had to be. |

`TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToList` had a case just under the old bound, and none under the new. It now has both.
