# Replica keys that have just been retired still count, until the next outcome

**How it showed.** All three replicas were given new keys between two intervals. An agent that held all the old ones then sent one replica a refusal of the next 999 intervals, which entered its ledger.
A forged lock on that refusal did as much, since the replicas put it forward again, and so did a hostile replica that sent it as history. That takes every replica's key of the roster that made the newest outcome.

**Cause.** An outcome that was committed or locked under the old roster must outlast the amendment, so its signatures count until [an outcome under a later one](bug-retired-keys.md).

**Fix.** Still open in part. A genuine refusal or lock that no agent has signed has every replica's signature. So a replica now takes such a refusal only if it holds its lock, and such a lock only if it has signed in that ballot
or a later one, and the intervals have opened. Failing that, a majority of the replicas must show it. That closes all three ways in at a running replica. Three things remain.

- A replica that has just started takes history from one peer of two, as it must if its disk is empty and the other is away.
- A certificate or view changes by the old keys still move a party to any turn, even the last, which never ends. To ignore them was not tried: replicas that are all restarted with new keys hold nothing else that shows their turn.
- By reading, a hostile leader can still have the open interval refused, with a lock from before a ballot that the others have signed in. And an agent takes a forged lock from a hostile replica.

**Test.** `TestKeysThatWereJustRetiredCannotRefuseTheIntervalsToCome` and the tests in `replica/retired_test.go` fail without the rule. `TestAGenuineRefusalOutlastsAChangeOfKeysAtAnyMoment` shows that honest replicas go on.
`TestKeysThatWereJustRetiredCannotFoolAReplicaThatRestarts` and `TestKeysThatWereJustRetiredCannotUseUpTheTurns` are expected to fail.

**Cost.** If keys change just as the replicas alone have locked a refusal, one that has lost its disk must wait for a majority that holds that lock.
