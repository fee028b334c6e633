# An agent that was down at an amendment learnt of it only at its first interval

**How it showed.** It answered 400 to a new unit's limit of 33 MW, and the unit then made 90.

**Found by.** A test of amendments with restarts.

**Cause.** A replica sent it once, and an agent's status names only the version in force.

**Fix.** A replica sends the waiting amendments once on each new link, at the usual pace.

**Test.** `TestAnAgentThatWasDownLearnsOfAnAmendmentThatWaits`.

**Cost.** Those bytes, from each replica, while an amendment waits.
