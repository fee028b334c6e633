# A node logged a step after it had sent its messages

**How it showed.** Once in 28 runs, the outside check said that an agent had reported before it had caught up. It had caught up, but had waited 141 ms for a
core before it logged that.

**Found by.** The review of 582b9f50.

**Cause.** A node sent a step's frames and only then logged its events. The check allowed 50 ms for that.

**Fix.** A node logs the events once the step is stored, before anything is sent or served. The check now allows nothing.

**Test.** `TestAStepIsLoggedBeforeItsFramesLeave`.

**Cost.** Frames wait for their step's lines of log.
