# Two kinds of edit ended at an amendment, with no warning

**How it showed.** A new limit on an interface vanished when a waiting change of equipment came. So did a derating, if the change was undone and scheduled again from the same file.

**Found by.** A test of the fixes, on real processes.

**Cause.** Only figures were [carried](edit-was-replaced-in-silence.md), though an interface can come and go with no amendment. And the file that was enrolled again displaced its edited version.

**Fix.** An interface that comes, goes or gets other branches is carried too. A file that is enrolled again gets those of its edits that `region.json` still has, unless `--force` is given.

**Test.** `TestAnEditThatAddsOrRemovesAnInterfaceIsCarriedOrNamed` and `TestAFileThatIsEnrolledAgainKeepsTheEditsThatStillHold`.

**Cost.** An interface follows its branches to their new numbers. If one has gone, it is only named in a warning. An edit that is made while no file waits is not carried to one that is enrolled later.
