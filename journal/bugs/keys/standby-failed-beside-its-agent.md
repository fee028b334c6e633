# `tieline standby` failed while the agent replaced a file

**How it showed.** In 3 of about 25 runs that made a standby just after an amendment, the command said that a file such as `.lineage.json-6OXT…` did not exist. Nothing was lost.

**Found by.** A random test of the files, on real processes.

**Cause.** It listed a half-written file, which had its final name by the time that it was copied.

**Fix.** It passes over those.

**Test.** `TestAStandbyPassesOverAFileThatIsBeingWritten`.

**Cost.** None.
