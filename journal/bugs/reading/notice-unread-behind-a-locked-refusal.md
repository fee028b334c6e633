# Behind a locked refusal, no replica said what was in force

**How it showed.** The quorum was lost between a refusal's certificate and its confirmation. All three replicas had given notice, and all answered 503.

**Found by.** A test of the core under faults, at 55123b86.

**Cause.** A read waited for every lock that was not void, and only a dispatch can be void.

**What was tried first.** We let reads pass a refusal that the notice covers, and undid that: 3 of 800 simulated runs then had a stale read (`MixedFaults` 188, `SavingRacesRefusing` 112, `MakesAWholeDiskLose` 96).
The refusal may be committed elsewhere, and the same barrier confirms where history ends.

**Fix.** Only the read of the dispatch in force passes, since no refusal changes that. Its answer also names the newest outcome, so every replica must have echoed that it has no later one.

**Test.** `TestReadsPassALockedRefusalOnlyIfTheNoticeCoversIt`.

**Cost.** None.
