# A reading that could not be true was bid

**How it showed.** A reading of 40,000 MW sent a unit of 400 MW from 136 to its limit, from which it came down by 5 MW an interval.

**Found by.** A test of the suspects from a reading of the code, on real processes.

**Cause.** Every reading was bid, and at most flagged.

**Fix.** One that lies outside its unit's range by more than a fifth of that, and by over 2 MW, is left out of the bid and flagged. The unit starts from the dispatch in force. The meter's own 2% would not do as the limit: the published workloads have readings up to 13% over `pmax`.

**Test.** `TestAReadingThatCannotBeTrueIsNotBid`.

**Cost.** A wrong reading that is nearer than that is still bid, with a warning, since a unit can run over its rating.

## Two attempts at the readings that are nearer

Both were built at format 5, and run through `tieline solve` and the outside judge, which starts a unit from any reading. The target workloads have 7 to 26 readings each that are over `pmax` by more than a meter's error, by up to 12.4%.

| rule | result |
| --- | --- |
| Pass over a reading that is outside the range by more than the meter's 2%. | `goc2000-40-market` fails in one interval of 12: a unit is 6.2 MW outside its window, and the cost is 3.4% under the optimum. |
| Pass over one that is above `pmax`, and that the unit could not have ramped to from its set point ([patch](unreachable-overload.patch)). | That workload passes, as do `goc2000-40-limits` and `goc10000-400-market`. `goc2000-40-full` fails in one interval of 10: a unit is 25.8 MW outside its window, and a price is $0.90 out. It passes without the rule. |

So the market's own rules call such readings true, and a fix must change those first. It would also gain little. A reading of exactly `pmax` gives nearly the same window, and nothing can tell that from a unit which has ignored its set point.
