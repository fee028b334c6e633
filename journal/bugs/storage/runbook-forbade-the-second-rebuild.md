# With two disks lost, the runbook forbade the only way out

**How it showed.** Replicas 2 and 3 lost their disks, and an agent restarted. Replica 2 was rebuilt, and its `/readyz` stayed at 503 with "replace no other disk yet". The runbook said the same. The agent's region was absent until replica 3 was rebuilt too.

**Found by.** A tester, on real processes.

**Cause.** The new replica [waits for the agent's note](../inputs/ready-before-its-notes.md), and the agent waits for more replicas. Both are right to wait. The advice was meant to protect the notes on disks that still work, but it also covered those that were already lost.

**Fix.** The runbook and the answer now say to leave live replicas alone, and to rebuild and start a dead one at once.

**Test.** `TestAReplicaThatAwaitsItsNotesIsNotReadyThoughItServesReads` checks the advice in the answer.

**Cost.** None.
