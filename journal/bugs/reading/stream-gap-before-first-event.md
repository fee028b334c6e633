# A browser's stream skipped outcomes if its link dropped before the first event

**How it showed.** A page subscribed to `/v1/stream`. Its link was away while intervals 3 and 4 were saved. The browser reconnected by itself, was sent 5 and 6, and never heard of the others.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** With no `from`, the replica chooses where a stream starts. It sent no ID until the first outcome, so the browser had none to resume from.

**Fix.** Such a stream begins with the ID of the newest interval, which may be 0, and no data.

**Test.** `TestAStreamThatDropsBeforeItsFirstEventResumesWithNoGap`.

**Cost.** A reader that parses the stream by hand meets an `id` with no `data`, as the standard allows.
