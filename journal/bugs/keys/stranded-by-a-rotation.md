# A running agent that missed a rotation of its own key and the replicas' never came back

**How it showed.** An agent was paused for 8 s, while one amendment gave it and all three replicas new keys. It was left out of every interval until somebody restarted it.

**Found by.** A tester of the core, on real processes.

**Cause.** An agent read its key file again only when a replica had refused its key. When every replica's key had changed too, each dial failed before that, so the agent never offered its new key.

**Fix.** It reads the file after any failed dial, as seldom as before.

**Test.** `TestARunningAgentThatMissesTheRotationOfItsOwnKeyAndTheReplicasComesBack`.

**Cost.** None that we could see.
