# An offer that never counted kept its region out

**How it showed.** A unit was offered and postponed, and came later under another number. The region sat out until all inputs were discarded.

**Found by.** A test of amended inputs, on real processes.

**Cause.** A new number made even an early claim for a past interval a misfit, and a past request cannot be taken back.

**Fix.** Such an input lapses, with a warning.

**Test.** `TestAPastOfferThatNeverCountedKeepsNoRegionOut`.

**Cost.** None.
