# A leader that gave each victim another round number was not named

**How it showed.** Agents were sent differing updates, each under its own number. Nobody acted on them and the leader lost its turn, but it led again.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** Two headers were a proof only if they had one number.

**Fix.** From format 4, [two headers of one turn on one parent](../../decisions/one-parent.md) are a proof too.

**Test.** `TestALeaderThatGivesEachVictimAnotherRoundNumberIsNamed`. The property `one_parent` of `model/headers`, the signer's random search and the simulator's referee each see that no honest leader signs such a pair.

**Cost.** A witness that has missed a dropped round fetches it before it signs the next.
