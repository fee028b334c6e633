# A second copy of an agent ran

**How it showed.** An old copy sealed dispatches after a rotation, and a plain copy voted beside the live one.

**Found by.** A test of takeovers and restored folders.

**Cause.** A term under a retired key does not count, and only `takeover` called the roll.

**Fix.** The setup has the term too, and a start in a new place calls the roll.

**Test.** `TestAnOldCopyStopsThoughTheKeysHaveChangedSinceTheTakeover` and `TestAPlainCopyDoesNotStartBesideTheLiveOne`.

**Cost.** Up to a second at such a start. A slower answer, or a clone of the whole machine, is missed.

**What was tried.** We had [every start call the roll](roll-call-at-every-start.patch), and wait half the patience for a silent copy. That stopped a clone of a whole machine, and we undid it.
After a machine had died in silence, a restart took 2.1 s for 0.3, and its region was left out in one run of two. A clone takes an operator's mistake, and that takes only a crash.
Even with it, a copy started while the live one was stalled, or cut off for a second. Both then ran on, and 8 of 10 writes got 503. `TestACopyDoesNotStartBesideALiveAgentThatIsStalled` is expected to fail.
