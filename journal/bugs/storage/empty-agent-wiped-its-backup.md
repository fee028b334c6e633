# An agent on an empty disk took the state out of its backup

**How it showed.** A scheduled backup ran while the replicas were away. The agent that was restored from it had no dispatch in force.

**Found by.** A test of the backups.

**Cause.** A backup kept its state only if its ledger was the longer, and an agent has none.

**Fix.** It also keeps it if that has the later outcome.

**Test.** `TestAnAgentOnAnEmptyDiskTakesNothingFromItsBackup`.

**Cost.** None.
