# Restored replicas refused saved intervals before the whole one was up

**How it showed.** Two replicas and all agents came from backups. The third replica had all of history, and started 2 s later. By then a saved interval had a refusal.

**Found by.** A test of the backups.

**Cause.** Restored agents counted once every agent had been heard. Nobody asked for every replica.

**Fix.** They count only once every replica is heard too, and none is ahead.

**Test.** `TestBlankAgentsAnchorAReplicaOnlyInANewOrWhollyRestoredPool`.

**Cost.** Such a pool waits for its last site, which may start empty.
