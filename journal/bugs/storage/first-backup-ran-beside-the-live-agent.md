# A backup from before the first start ran beside the live agent

**How it showed.** Both copies signed, and took the vault from each other. Writes got 503, or the region was left out.

**Found by.** A test of the fixes to takeovers and restored folders.

**Cause.** A folder that had never run did not ask whether another copy was running.

**Fix.** It asks, as any other copy does.

**Test.** `TestACopyFromBeforeTheFirstStartDoesNotRunBesideTheLiveOne`.

**Cost.** A first start visits each replica once. If most are down it waits a second, for each 32 agents of a process.
