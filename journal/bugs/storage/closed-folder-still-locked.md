# A folder that had been closed could still be locked

**How it showed.** On a very busy machine a drill failed once, when a replica that had just been started ended with "cannot lock data: another process is using it". We did not catch the holder in the act, so the cause below is the one that fits.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A lock belongs to every copy of its descriptor. The drill founds the folders, closes them and starts the parties. A child that another goroutine had forked meanwhile held a copy until its own program started.

**Fix.** Closing a folder now gives up its lock first, which frees it for all copies.

**Test.** `TestAChildThatIsStartingHoldsNoClosedFoldersLock` in `internal/node/disk` gives a child such a copy, and fails with that message without the fix.

**Cost.** None.
