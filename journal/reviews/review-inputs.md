# A second reading of an agent's inputs

The reader did not write `node/inputs`, `spool` or `operator`. Each finding was shown on the real store and spool, with the vault and the pool played by `lab/inputstest`.

## Found

| | what happened | since |
| --- | --- | --- |
| 1 | The vault was back at a backup, and `region.json` had been edited. Only the date was then compared, and a forecast had that. The region bid on without a confirmed outage, and showed no problem. | Cured: `TestAnEditOfTheRegionsFileDoesNotHideAnOldVault`. |
| 2 | A bid had a change that was still on its way, and was saved. The agent restarted before the change arrived. The region sat out until every list was restated, though nothing confirmed was lost. | Cured by a note on the agent's disk: `TestAVaultThatLacksOnlyWhatWasNeverConfirmedKeepsNoRegionOut`. If that disk is lost too, it still sits out. |
| 3 | A backup that was copied in just after a start passed for a new write, whatever its dates. It cancelled a planned outage in silence. | Cured for an empty or old disk: `TestABackupThatIsCopiedInAfterAStartOnAnEmptyDiskIsNotTaken`. An agent that is up to date still reads any file that is replaced while it runs, since feeds move prepared files in. |
| 4 | `GET inputs/N` gives an opening for an interval in which the region never bid. A missed interval takes a `PUT`, but no `DELETE`. | Kept. An opening proves something only beside the dispatch's commitment, and the rest is as in format 2. |

If the vault goes back to a backup and has lost only plans that are not yet due, the store does not notice. That is beyond the assumed faults.

## Held

- Twelve odd files (infinities, −0, a curve of 300 points, the last interval, empty cells): each was rejected, or was read back from the vault at the next start.
- On real processes, the plans and files of pools from formats 1 and 2 were bid after the upgrade.

**Only read:** the HTTP decoder, tokens, the archive's index, quotas, renumbering and takeovers. The bounds and the gateways were not read.
Each entry in the list of [changed tests](changed-tests-inputs.md) follows from a stated rule, and names where its hazard went. Their diffs were not read.
