# A pool stays down if every backup lacks its last dispatch (open)

**How it showed.** Every replica and one agent lost their disks, and a dispatch had been saved since the backups. The pool never went on, and that agent answered no read of its inputs.

**Found by.** `TestNoWriteThatGot204IsLost`, whose three cases of a restore then ran at a period of 3 s.

**Cause.** The other agents show that history went further, so the replicas may not go on from their own. They cannot catch up either: the ledger takes only whole dispatches, and the emptied agent's part has no copy left.

**What would mend it.** Neither of these was built.

| option | what it takes |
| --- | --- |
| Have the agents keep the dispatches, with enough of each other's parts to outlast a lost disk. | Each would store others' parts before it confirms, and keep them until they are in a backup, of which it knows nothing. |
| Let the ledger have a gap, and go on from the agents' newest head. | Audits, exports, statements and readers all rely on a whole chain. An absent region could not be held at its last part. That is a [successor](../../../docs/procedures.md#founding-a-successor) under the old name. |

**Test.** `TestAPoolGoesOnFromBackupsThatLackItsLastDispatch` is expected to fail.
`TestAPoolThatIsRestoredWhileIntervalsPassLosesNoWriteAndSavesAgain` plays the three cases at 3 s. Its quorum is away from the backups to the restore, so that no dispatch falls between.
