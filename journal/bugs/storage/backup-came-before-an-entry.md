# A backup came between a note and its entry

**How it showed.** A replica had lost its disk, and no longer said `recovering`. Its backup failed, since an entry of a vault was missing.

**Found by.** `TestBackupsGoOnAfterAReplicaHasFetchedItsLedgerAgain`, which failed in 4 of 440 runs on busy cores. In all four the replica was still refilling its vaults, and a backup 10 to 80 ms later was whole.

**Cause.** A replica stores a note at once. It saves the entries that the note names in the background, so that no round waits for them, and may first have to fetch them.
A backup [must hold those entries](backup-lacked-a-vault.md), and read the folder only once. So a replica with a whole disk could fail one too, during any write.

**Fix.** A backup reads the notes, and waits until the folder has their entries. It gives up once none has come for 10 s, and then fails as before.

| option | |
| --- | --- |
| **The backup waits for the notes that it has read** | It covers new and whole disks. The notes are fixed, so no feed can prolong it. |
| A replica says `recovering` until its vaults are refilled (reasoned) | That leaves the race on a whole disk, and `backup` does not ask the replica. Its ledger would be unreadable while a peer that has an entry is away. |
| A replica stores a note only after its entries (reasoned) | A note is how it learns what to fetch, and an agent's claim must not wait for a slow disk. |

**Test.** `TestABackupWaitsForEntriesThatAreOnTheirWay` holds back the vaults' files for a second. Without the wait it failed 5 of 5 times, with a new disk and with a whole one.

**Cost.** The entries in force are read once more. The backup of a party that truly lacks one takes 10 s longer.
