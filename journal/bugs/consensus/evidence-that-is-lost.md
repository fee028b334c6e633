# An ordinary fault lost the evidence of a lie

**How it showed.** Nobody acted on any of these lies, but their tellers were not named.

**Found by.** A test of lies under ordinary faults, on real processes. The restarts of the replicas and of a victim without a proof were found by reading.

| what happened | cause | fix |
| --- | --- | --- |
| A victim that was paused until the interval ended brought no proof, in 6 of 10 lies. | It dropped a header of any other interval than its own. | Its dossier keeps and shows every header that it has not seen certified. |
| With that mended, 4 of 5 lies still went unnamed. | On waking it found its links' deadlines passed, and closed them unread. | A link reads what is waiting before it is called idle. |
| A victim restarted before any replica had its proof, or its header. | Both were only in memory. | The dossier is on disk. |
| The replicas all restarted before the victim was heard. | Their headers were only in memory. | A witness stores a header before it countersigns, unless every agent has shown it. |
| An agent's second report came after the interval was saved. | Reports of past intervals were dropped. | A replica compares them with the last 32 MiB of reports. |
| A replica on a new disk had the proof, but not who was lied to. | Peers sent only the proof. | From format 4 they also send the agents' signatures, which it checks. |

**Test.** Each row has one in `internal/lab/sim/unnamed_liars_test.go`, and the link has `TestWhatCameDuringAPauseIsRead`.

**Cost.** A round that goes on without a straggler's share waits for one sync at a witness. A replica takes up to 32 MiB more memory, and 1.3 MB more disk.

**Limits.** An agent stores a header with its next write, or after a second, since a write for each would put 400 disks in every round. If it is cut off and crashes within that second, it is as if the lie had been lost on the way.
A second report that comes after its region's part of the 32 MiB has turned over, or after every replica has restarted, meets nothing to contradict. It has no effect either.
`TestALieIsNamedThoughItsVictimIsCutOffAndCrashesAtOnce` and `TestASecondReportThatComesAfterEveryReplicaHasRestartedIsNamed` are expected to fail.

**What failed.** We had an agent write each header as soon as its share had left. The first of those tests then passed. But every round took a sync at each agent, and under ADMM
`TestAgentsWhoseSyncsTakeSecondsHaveTheirIntervalSaved` missed its deadline. That trades a liar's name for intervals under an ordinary fault, and a crash before the sync would still lose the header.
