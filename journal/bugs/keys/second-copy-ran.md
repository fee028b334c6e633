# A second copy of an agent ran

**How it showed.** An old copy sealed dispatches after a rotation, and a plain copy voted beside the live one.

**Found by.** A test of takeovers and restored folders.

**Cause.** A term under a retired key does not count, and only `takeover` called the roll.

**Fix.** The setup has the term too, and every start calls the roll. To ask only in a new place missed a clone of the whole machine.

**Test.** `TestAnOldCopyStopsThoughTheKeysHaveChangedSinceTheTakeover` and `TestAPlainCopyDoesNotStartBesideTheLiveOne`.

`TestACopyInItsUsualPlaceDoesNotStartBesideTheLiveAgent` has the clone.

**Cost.** A handshake and a round trip at every start. That becomes half the patience while the replicas hold a silent link to the last run, and the whole patience if most of them swallow the call.

**Still open.** The agent's loop answers the call, so a live copy whose disk hangs for half the patience is taken for dead. `TestACopyDoesNotStartBesideALiveAgentThatIsStalled` is expected to fail. Answering outside the loop has not been tried.
