# A second reading of the vault

The reader had written none of [the vault](../decisions/vault.md). It read all of `internal/protocol/vault`, its wiring, `internal/node/volumes` and `backup.go` at e5a2fd77,
and proved each finding with a test that failed. Commit b6e67220 has the cures, with those tests.

| it takes | what happened | the cure |
| --- | --- | --- |
| Two replicas restored from backups, the third cut off for 5 s, and an agent's empty disk. Nobody lies. | The two settled the agent's claim, and it read an old input in place of a confirmed one. | A replica that knows its disk to be new settles only once it has heard enough sure peers, or all. |
| One lying replica, and an agent's empty disk | The liar answered first with one entry, so the honest pages were thrown away and it alone was asked. 200 entries took over 20 s. | Only a full page makes its sender the source, and a late page is taken from wherever it fits. |
| Five replicas, with one liar, one new disk, and one that is slow | The new disk was ready without a confirmed entry, since three peers said that they lacked it. | An entry that the map needs is given up only on every peer's word. A liar that hides the note too is a stated limit. |
| One lying replica | One message of 800 forged notes cost 800 checks, in the replica's own loop. | It stops at the first. |

**The cures** were read again, and we found no variant that they miss. The first has a price: if two replicas are restored and the third is gone, no agent that restarts
gets its vault until a third is started, even on an empty disk. The runbook already says to start them all.

**Only read, and not run.** A timed backup of an agent whose disk has just been emptied replaces the backup's notes with none. Its entries stay, and an enrolment can name one.

**What held, by reading:** the argument for settling, with a liar that signs two inventories for one tick or withholds one; receipts with false stamps; a thief's run numbers;
dropping volumes on a clock that is ahead; a failed write that leaves a slot pointing at another record; an interrupted restore.

**The changed tests** in [the list](changed-tests-vault.md) ask as much as before, or more, with one exception that the list states: no test says that two runs seal one bid.
