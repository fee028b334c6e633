# A branch that was turned round reversed its interface

**How it showed.** A new case had a tie the other way round, and rightly had the other sign for it in `mpc.if.map`. The amendment had only the two enrolments. 126 MW went where the limit was 20, with no warning.
With the new `--interface` too, a region that had given the limit by request sat out until it discarded all its inputs.

**Found by.** A test of the fixes to the files, on real processes.

**Cause.** The pool's map counts, and nothing compared it with a tie's direction or with a file's signs. An agent knew an interface by its signed branches.

**Fix.** `propose` and `consent` refuse to turn a tie round while an interface keeps its sign for it. An interface whose sign changes as its branch turns keeps its inputs.

**Test.** `TestATieOnAnInterfaceIsTurnedRoundOnlyWithItsSign`, `TestAnInterfaceKeepsItsLimitIfItsSignChangesWithItsBranch`, `TestAnAgentWarnsOfABranchThatThePoolsMapCountsTheOtherWay`.

**Cost.** To turn a tie round and reverse its interface takes two amendments.

## Still open

No roster shows which way a line inside a region runs, so an edit of `region.json` can turn one round. Its interface is then reversed until the map is amended. The agent warns if its file has the other sign.
It does not sit out, since a file also differs from a map that was rightly amended. To tell those apart it would have to note each line's direction with the map, which has not been tried.
`TestNoLineIsBidTurnedRoundUnderItsOldSignOnAnInterface` shows it.
