# The audit passed a backup that could not be restored

**How it showed.** A backup had no `state` file. `tieline audit`, which is the runbook's test of a backup, passed it. `tieline restore` said that it was not finished.

**Found by.** A tester, on real processes.

**Cause.** The audit looked for a damaged state, and a missing one reads as empty. The state is written last, so a first backup that is cut short has none.

**Fix.** The command reports that as a problem. It still checks and counts every interval.

**Test.** `cmd/tieline/testdata/reading/stateless.txtar`.

**Cost.** The audit of a ledger that was copied without its state now ends with this one problem. `export` reads it as before.
