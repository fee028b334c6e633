# A reading that could not be true was bid

**How it showed.** A reading of 40,000 MW sent a unit of 400 MW from 136 to its limit, from which it came down by 5 MW an interval.

**Found by.** A test of the suspects from a reading of the code, on real processes.

**Cause.** Every reading was bid, and at most flagged.

**Fix.** One that lies outside its unit's range by more than a fifth of that, and by over 2 MW, is left out of the bid and flagged. The unit starts from the dispatch in force. The meter's own 2% would not do as the limit: the published workloads have readings up to 13% over `pmax`.

**Test.** `TestAReadingThatCannotBeTrueIsNotBid`.

**Cost.** A wrong reading that is nearer than that is still bid, with a warning, since a unit can run over its rating.
