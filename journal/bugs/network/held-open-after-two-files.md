# After two files, a held branch with other ends is open though it should be closed

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it shows.** Two files of a region come into force in one interval, while it is down. The first changes a named branch, and the second only adds a bus. The branch is held open, and no dispatch says so.

| the first file | result | 42341437 |
| --- | --- | --- |
| makes a line of a tie that is filed open, and that inputs have closed | a tie's flow is 22 MW off | the same |
| gives a new tie the number of a line that is out by an input | that tie carries nothing, where after one file it carries 64 MW | right |
| makes a closed tie of an open line, in an upgraded pool where the region had enrolled no stand-in | that tie carries nothing, and 99 MW once the region is back | right |

**Found by.** A test of amendments on real pools.

**Cause.** An enrolled stand-in marks only what has changed [since the file before it](held-input-or-former-file.md). With no mark, `WithInputs` takes a branch with other ends for an unnamed one, which is closed only if it is both signed and filed so.
Since bea8ba90, `refit.tie` also opens any tie that has the number of a line that was signed open. Only the lost mark would close it again. No cure has been tried.

**Test.** `TestAHeldBranchThatGetsOtherEndsHasTheSameStatusAfterTwoFilesAsAfterOne` is expected to fail in each case.
