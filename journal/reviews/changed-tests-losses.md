# Tests that losses changed

| test | change | why |
| --- | --- | --- |
| `csvfile`: `TestAFileOfAFeatureThatIsNotBuiltIsRefused` | removed | `flows.csv` was the last such file. |
| `casefile`: the RAW case's expected branches | have resistances | They are now read. |
| `operator`: the fuzz of input lists | also draws `flows` | |
| `sim`: `miscounting` | lies only in a round that has a take-back | Under ADMM the earlier rounds have no tallies, and it panicked. |
| `gridtest.Losses` | a share no longer widens a shortage's bounds, and the mean price allows for the tilt | It was wrong on both, which only random markets reach. |

**A second reader's verdict,** from the diffs of a674fed0 and 74c5763b alone: the first two are as strict as before, and the bounds in `gridtest.Losses` are stricter. Its mean price keeps its tolerance, but now copies the solver's tilt, and so cannot show that the tilt passes a cent.
`miscounting` is narrower: no leader now alters a requirement or a room in a closing round that has no take-back. The change to the fuzz was not read.

[Read by another](attack-market-cures.md#the-changed-tests): `sim`'s `TestALossPartCannotHideAnAbsurdInsidePrice` is no longer expected to fail, and also demands that the liar alone is named and absent.

## Once the parts had to add up

Someone else has checked these, and both are stricter. In `TestLossesMoveAnInsidePriceOnlyByTheFactorsThatWereStated`, two lies that passed must now be caught. `TestAFalseRangeOfLossFactorsAloneMovesNoInsidePrice` is no longer expected to fail.
