# Replicas on old disks passed over what every agent showed them

**How it showed.** The replicas refused an interval by themselves, a key was changed, and all of them went back to snapshots. Each heard every agent before it heard a peer. They then committed a second refusal of that interval.

**Found by.** A tester, on real processes, while attacking [the cure](refusal-completed-at-an-agent.md) that caused it.

**Cause.** An agent that shows a refusal by retired keys has its claim to be ahead passed over, and its word counted towards that refusal. A replica that could not yet tell which keys are retired did the first and not the second.

**Fix.** It does neither until it can tell.

**Test.** `TestAnAgentsClaimStandsWhileTheReplicaCannotTellWhichKeysAreRetired`.

**Cost.** None.
