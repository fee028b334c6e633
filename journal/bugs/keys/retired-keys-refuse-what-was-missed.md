# Retired keys could refuse saved intervals at a replica that had missed them

**How it showed.** A replica was cut off while the keys changed and two dispatches were saved. A hostile replica with all the old keys then sent it a refusal of just those intervals, which entered its ledger for good. That worked as history, and as a single message after a restart.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The replica checked that a majority of the replicas, or over a third of the agents, held some outcome for those intervals. It did not check that it was this one. And it took itself for one of the faulty minority merely because it was behind.

**Fix.** So many must now send that very refusal. A replica counts itself as faulty only if its disk was emptied or restored.

**Test.** `TestRetiredKeysCannotRefuseSavedIntervalsAtAReplicaThatMissedThem` and `TestAReplicaThatIsCatchingUpGoesByTheOthersWordOnARefusalByRetiredKeys`.

**Cost.** See [the rule for retired keys](keys-just-retired.md).
