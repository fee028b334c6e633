# Good files stayed locked out, and a typing error got in after a restart

**How it showed.** With `max_jump_mw`, an agent was cut off over two openings while its feed wrote the next six intervals. `loads.csv` also kept one old row for another bus. It was turned away for a jump to the base case, in an interval that was long past, and never read again.
In another run a load that was mistyped by 15 MW was turned away under a bound of 10. The agent restarted, and one interval later it bid that load and reported no problem.

**Found by.** A tester, on real processes, while attacking [an earlier cure](files-locked-out-after-a-gap.md).

**Cause.** Whether to judge files again was decided by signs that had little to do with why they had failed: that `loads.csv` had no row at all in force, or that the agent had just started. And each later judgement allows a larger jump.

**Fix.** The agent lays the rejected files over its last bid and the last good files, so that no figure falls back to an older one. If they are beyond a bound even so, their own rows are at fault, and they stay rejected until they are written again.
If not, they are read again just before the first interval in which they need no such help. The verdict is stored, with a digest of the files, the bounds and the region's file. A start that finds the same digest keeps it.

**Test.** `TestGoodFilesWithAStandingRowGetInOnceTheirIntervalsCome`, `TestNeitherTimeNorARestartLetsInFilesThatAreBeyondABound`, `TestFilesThatBeginLaterGetInThoughTheLastGoodOnesDidToo`,
`TestFilesThatWereTakenAreNotLeftAsRejectedByAStart` and `TestFilesThatWereTurnedAwayAreJudgedAnewUnderANewBound`.

**Cost.** A second check and one small write whenever files are turned away for a bound. A restart no longer gets a true step in: write the files again, or raise the bound.
