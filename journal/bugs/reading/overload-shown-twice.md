# `tieline status` gave a crossed interface's overload twice

**How it showed.** Two regions' limits on an interface crossed, so it was listed at both. `status` and `Outcome.OverloadMW` gave each entry the one overload of 10 MW.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** The client matched an overload to a limit by name alone, and both entries have one name.

**Fix.** Only the first entry has the overload, as in the signed dispatch.

**Test.** `TestAnInterfaceWhoseLimitsCrossHasItsOverloadOnce`.

**Cost.** None.
