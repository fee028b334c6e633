# A second copy of an agent ran

**How it showed.** An old copy sealed dispatches after a rotation, and a plain copy voted beside the live one.

**Found by.** A test of takeovers and restored folders.

**Cause.** A term under a retired key does not count, and only `takeover` called the roll.

**Fix.** The setup has the term too, and a start in a new place calls the roll.

**Test.** `TestAnOldCopyStopsThoughTheKeysHaveChangedSinceTheTakeover` and `TestAPlainCopyDoesNotStartBesideTheLiveOne`.

**Cost.** Up to a second at such a start. A slower answer, or a clone of the whole machine, is missed.
