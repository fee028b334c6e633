# A replica objected that the first leader had restarted, when it had not

**How it showed.** As an honest pool started, a replica logged `deposed` with "it has restarted". The simulator shows this if frames take uneven times.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The replica learnt of turn 1 from a third one. The last status that it had from replica 1 was older, and still said that this was starting. The objection cannot be taken back, so one more would have ended an honest turn.

**Fix.** A leader's word that it is recovering counts only if it has come since the turn began here.

**Test.** `TestNobodyObjectsToTheFirstLeaderForAStatusFromBeforeItsTurn`.

**Cost.** A turn that falls to a replica which really is recovering lasts up to one heartbeat longer, which is 0.1 s within an interval.
