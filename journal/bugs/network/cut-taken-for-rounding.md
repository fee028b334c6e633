# A stand-in's cut was taken for rounding

**Found by** a reading of two changes side by side. No release had it.

**How it showed.** Beside [a large N-1 factor](figures-beside-a-large-factor.md), the central solve adds back what a held line's limit has lost to rounding.
If that stand-in had been [cut](../../decisions/cuts.md), it added back the cut's whole flow: 20 MW in the test. It was not played in a pool.

**Cause.** The limits of a cut stand-in allow for its cuts, and its `BusMW` do not.

**Fix.** `RoundedOffMW` adds the cuts to the injections. That costs nothing.

That function has since gone, with [the rounding itself](held-twins-that-differ.md).

**Test.** `TestHeldLinesInSeriesCarryOneFlowWhateverTheirRatings`
