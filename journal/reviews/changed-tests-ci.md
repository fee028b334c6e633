# Tests changed to shorten CI

None was removed, and no seed, limit, timing or workload changed. [ci-stages](../decisions/ci-stages.md) has the figures.

| test | change | why it is as strict |
| --- | --- | --- |
| 73 in `coordinator`, 9 in `offline/solve` | `t.Parallel()`. | Those that read a clock, count memory or set `GOMAXPROCS` for their verdict still run alone. |
| `TestLeaderHasNoChoiceOfPricesAmongTwinCircuits` | Its 50 pools are played side by side, and their counts added up. | The pools shared only those counts. |
| `TestProofCannotMakeTheLedgerOrTheStoreUnreadable` | It checks that `MaxShiftFactors` zeros decode and one more does not. It used to search for that number. | The report has 8,407,341 bytes, as before. |
| Those in `replica` on `longHistory` or `mixedHistory` | They are skipped in the pass with ADMM rounds. | Those histories are made once, under bids, so the second pass played the same pools again. No long history was ever tried under ADMM. |
| The simulator's, in the steps `tests`, `simulator` and `sweep` | They run through `.ci/recall/sim-test`. | Each table is keyed by all of a pure function's arguments. Ten seeds gave the same checksums of their frames. The steps `readme` and `race` use no table. |
| The hunt's "bounded work" | A remembered signature is charged a fixed cost. | Otherwise a step that checked one signature without end would look cheap. |
| `scripts/mutants` | The removals in `harmless.txt` are tried only with `-v`. | They passed whether or not they were caught. Only the hint that a line is no longer needed now takes `-v`. |

**Checked by someone else,** from the diffs. All are as strict, and so is `scripts/check-upgrade` after dd35020d, which changes only its ports and what a failure prints.

## The second pass

**Checked by someone else,** from the diffs. CI is as strict: it has every step, seed and method that it had, no campaign judges its seeds together, and the mutants never used the simulator.
A plain `go test ./...` now tries less.

| test | change | why it is as strict |
| --- | --- | --- |
| All in `coordinator` | With no `-method`, no `-run` and no long tests, they play only bids. | The steps `tests` and `race` name each method, and the mutants give `-run`. |
| The simulator's `TestOnlyAPoolThatIsShortOfTime…`, `TestAWitnessSolvesBesideTheLeaderAfter…`, `TestALiarAndOneBrokenLine…`, `TestSuspendedMachinesSealNothingLate…`, `TestRoundsRiseThroughAPowerLoss…`, and `TestAllReplicasTogetherCannot` `AlterLosses`, `AlterReserves` and `MisstateScarcity` | They are long tests. | The step `tests` runs them under both methods, though only with remembered signatures. The step `race` never ran them. |
| The campaigns | They share one set of slots, and CI plays seeds 0 to 999 in four processes. | Each seed is judged alone, in simulated time. |
| All under the race detector | A helper of `parallel.Share` spins for a hundredth as many looks. | It should now wait about as long as in the product, and so ends and starts more often. |
