# A named contingency lost its pairs sooner than the same single outage

**How it showed.** With a capacitor that all but cancels what is left, the cost was $1,000/h for $4,996/h.

**Found by.** A review of the journal.

**Cause.** A named contingency was dropped at a factor of 1,000 on a tie, or when under 1 MW a radian went round. A single outage keeps its pairs up to 100,000.

**Fix.** In format 4 both keep their pairs that far, and both count as unchecked above 1,000.

**Test.** `TestAnOutageIsGuardedAgainstAlikeWhetherOrNotItIsNamed`. `TestANamedContingencyThatLeavesNoPowerFlowIsCountedAsUnchecked` had pinned the unguarded output, and asks for the guarded one.

**Cost.** Such a pair can make prices as long as a single outage's.
