# Each member that flooded could keep a core busy

**How it showed.** Frames that are valid but costly to verify met no pause. So a few members could take all of a party's cores, and delay everyone's messages.

**Found by.** A reading of the promises.

**Cause.** The inbox shares out the loop's time, but each link decodes and verifies before that, on its own goroutine.

**Fix.** Each member has [a ration](../../../internal/node/ration.go) of that time: its part of the cores, at most a quarter of one, after a burst. All who are beyond theirs take turns on one spare core, which rests three quarters of the time. A hard rate would starve an honest large region. A fair queue for every check would make honest frames wait behind a liar's long ones. Cutting the link could hit a member that only passes on a liar's frames. None of those was built.

**Test.** `TestMembersThatFloodShareOneSpareCoreAndDelayNobodyElse` and `TestAFrameBeyondItsRationIsCheckedOnlyOnTheSpareCore` in `node`.

**Cost.** An honest link that needs a whole core for long, as in catching up, gets about half of one. Decrypting is not counted.
