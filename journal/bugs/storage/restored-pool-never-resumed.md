# A restored pool waited for ever if one party started empty

**How it showed.** Every party was up and no history was lost, but one agent or two replicas had no backup. 55123b86 went on.

**Found by.** A test of the backups.

**Cause.** Only a restored replica counted restored agents, and only if each had shown an outcome.

**Fix.** Any replica that has yet to rejoin counts them. An empty agent need only be heard, and adds nothing to the quorum.

**Test.** `TestBlankAgentsAnchorAReplicaOnlyInANewOrWhollyRestoredPool`. Its row with one empty agent demanded the bug, and a row with two takes its place.

**Cost.** None.
