# Tests that changed with the vault

See [the vault](../decisions/vault.md). The comparison is with 4f5ed9e8, and with the vault's first draft.

| test | change |
| --- | --- |
| `node`: `TestAReplicaOnASnapshotDoesNotHideALossWhileTheOtherThatHadItsNoteIsAway` | It asked that the loss be found. It now asks that the agent wait, and have the input once the only replica with it is back. |
| `vault`: `TestNoConfirmedWriteIsLost` | It no longer checks that two runs seal one bid, since no seal waits for the vault. Its old writes are read from the agent's own disk. |
| `vault`: `TestAnAgentCannotFillTheReplicasDisks`, `TestAReplicaCannotFillAnAgentsLineByAsking` | They were expected to fail. The first now claims before it floods, and must get over half of its quota stored, so that it cannot pass by being ignored. |
| `sim`: `TestNewKeysReadmitARegionWhateverItsThiefHasSigned` | Its second case was expected to fail. The enrolment now names an entry, and the plans must be back. |
| `sim`: `TestStandbysThatTakeOverBehindAPartitionSaveNoSecondDispatch` | It was expected to fail, and takes more faulty agents than are assumed. `TestSecondCopiesOfOverAThirdOfTheAgentsCanSaveASecondDispatch` pins that limit. |
| `cmd/tieline/testdata/node.txtar` | An agent can be backed up, once it has run. |
| Script 21 | It shows the input read back, and not its loss. |
| `live`: the three cases of `TestNoWriteThatGot204IsLost` that restore every replica from a backup | They are played after the first dispatch of a pool whose period is an hour, and not at a period of 3 s. One failed on a busy machine: a dispatch was saved between the backups and the loss, and the emptied agent had the only copy of its part. The pool then [rightly stays down](../../SECURITY.md#what-no-agreement-protocol-can-do). The writes, harms and checks are as before. |

| deleted | what guards its hazard |
| --- | --- |
| `sim`: `TestWhatTheSealWaitsFor`. `vault`: `TestSevenYears`, and the standby's part of `TestCosts` | They only printed figures. |
| `agent/canvass_test.go`, `keeping_test.go`, `revision_test.go`; `signed/query_test.go`, `revision_test.go`; script 23 | A liar can neither hide a write nor invent one: `TestNoConfirmedWriteIsLost`, and `vault/keys_test.go`, `settle_test.go` and `config_test.go`. |
| `replica/queries_test.go`, `queries_budget_test.go` | Requests cannot swamp the pool: `vault/cost_test.go`, `pages_test.go`, `TestAnAgentCannotKeepAReplicaWriting`. |
| `replica/revisions_test.go` | A new disk is refilled before it is ready: `vault/refill_test.go`. |
