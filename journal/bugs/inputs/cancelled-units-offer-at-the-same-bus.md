# A cancelled or retired unit's offer was bid for another at its bus

**How it showed.** A diesel of 20 MW was dispatched at 226 MW on a wind farm's offer.

**Found by.** A test of amended inputs, on real processes.

**Cause.** Another name at the same bus always passed for a renaming.

**Fix.** Only what the region has at the time can be renamed.

**Test.** `TestAUnitThatWasNotThereHasNotBeenRenamed`.

**Cost.** If a name is put right by a second amendment before its unit comes, the inputs must be given again. A warning says so.
