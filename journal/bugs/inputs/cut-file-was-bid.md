# A file that was cut off was bid under files_without_end

**How it showed.** A unit that was off made 118 MW.

**Found by.** A test of the feeds.

**Cause.** The setting waived the only sign that a file is whole.

**Fix.** The setting has no effect.

**Test.** `TestAFileWithNoEndLineIsNotBidIfCutOffAfterEveryBusHasARow`.

**Cost.** Every feed must write `end`.
