# A change of keys made running replicas wait for the agents, and `status` gave a false reason

**How it showed.** While most agents were down, all three replicas were given new keys. None had stopped, yet all answered reads with 503, and the refusal was late. `tieline status` said that too few replicas answered, above a table in which all three did. It said the same after a restart.

**Found by.** A tester, on real processes.

**Cause.** A node builds its state machine again to give it new keys, and the new machine did not know that the old one was anchored. `status` had only one reason for a dispatch that was not confirmed.

**Fix.** The node tells the new machine that the old one was anchored. That is safe because the new one starts from what the same process has stored, so no old disk can have come between them. It does not do so after a write has failed. A replica's snapshot now says that it awaits the agents, and `status` gives that reason if a majority say so. A true restart [still waits](../consensus/refusal-late-after-most-replicas-restart.md).

**Test.** `TestReplicasWhoseKeysChangeWhileTheAgentsAreAwayStillSayWhatIsNewest` and `TestStatusBlamesSilentReplicasOnlyIfTooFewAnswer`.

**Cost.** `/v1/status` has one more field, `awaits_agents`.
