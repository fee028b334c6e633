# Replica keys that have just been retired still count, until the next outcome

**How it showed.** All three replicas were given new keys between two intervals. An agent that held all the old ones then sent one replica a refusal of the next 999 intervals, which entered its ledger. That takes every replica's key of the roster that made the newest outcome.

**Cause.** An outcome that was committed or locked under the old roster must outlast the amendment, so its signatures count until [an outcome under a later one](bug-retired-keys.md).

**Fix.** Still open. Nothing has been built. A replica could demand that it holds the lock of such a refusal itself, since it must have signed it. But the same keys can forge that lock too, and a replica that restarts adopts the latest that it is shown. A cure must also bound the span of an old roster's refusal by the clock, which would limit the harm to intervals that are over.

**Test.** `TestKeysThatWereJustRetiredCannotRefuseTheIntervalsToCome`, which is expected to fail.

**Cost.** None so far.
