# A start took a file that was still being written

**How it showed.** A feed had written one of an interval's two rows when its agent restarted. The agent took the file, and bid the other bus's old load as fresh.

**Found by.** A tester, by reading the code. A test then showed it.

**Cause.** A running agent reads its files only once they have stood still for half a second. A start read them at once.

**Fix.** If the files are not the last good ones, a start waits until they have stood still for as long. It gives up after ten tries. Our first cure left out an agent that had never taken any files, as after a lost disk.
If it gives up, as with a writer that stalls, only [the line `end`](../../../docs/inputs.md#an-agents-files) shows that a file is whole.

**Test.** `TestAStartTakesNoFileThatIsStillBeingWritten` and `TestAFirstStartTakesNoFileThatIsStillBeingWritten`.

**Cost.** A start just after the files were written takes up to half a second longer, or five seconds if they keep changing.
