# Once the pool hurried, a region had no time to read what others sent it

**How it showed.** After the pool had begun to hurry, a neighbour's long brief had an honest region on a thin line left out. So did a leader that withheld a large stand-in from a slow auditor.

**Found by.** The review of 582b9f50.

**Cause.** A large brief or stand-in earned its reader time only until the pool hurried, so that nobody could use up the reserve by pretending to read. But others decide those sizes.

**Fix.** They earn that time throughout. All of an agent's briefs in an interval still share one patience.

**Test.** `TestALongBriefMakesNobodyLateOnceThePoolHurries` and `TestLeaderCannotMakeAnAuditorLateOnceThePoolHurries`. `TestLongBriefsEarnOnePatienceInAnIntervalEvenOnceItHurries` replaces a test that demanded the old rule.

**Cost.** A hostile agent with a large brief can hold a hurrying interval up for one more patience, which is 5 s.
