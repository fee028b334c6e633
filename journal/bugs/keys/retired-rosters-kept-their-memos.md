# A party kept the memos of every roster, and the headers of every key

**How it showed.** In the soak, replicas grew from 43 to 58 MB over dozens of amendments. A review measured 118 kB for each roster of 40 agents, and 885 kB with
400. We have not run the soak again, so that may not be all of the growth.

**Found by.** The review of 582b9f50.

**Cause.** Each roster had its own memos of checks and of aggregated keys, and a pool keeps all its rosters. A replica also kept up to 4,096 headers for each
key that any replica had ever had.

**Fix.** All retired rosters share one set of memos. Merely emptying theirs would not do, since anyone can have a party check what was signed under an old
roster. A replica forgets the headers of a key that neither the roster in force nor the one before it lists. The rosters themselves stay, because old outcomes
are verified under them.

**Test.** `TestRetiredRostersKeepNoMemosOfTheirOwn`, `TestWhatPassedUnderOneRetiredRosterDoesNotPassUnderAnother` and
`TestHeadersOfKeysThatWereRetiredLongAgoAreForgotten`.

**Cost.** Checks under several old rosters in turn aggregate their keys again. A key that was replaced two amendments ago is convicted only by a whole proof,
and no longer by two headers that arrive apart.
