# A held line with no rating had every region disclose its data

**Found by** the first run of the hard days [on separate machines](../../decisions/separate-machines.md), at `6b98f595`.

**How it showed.** With 13 of 40 regions away, an interval took 15.8 s where the others like it take 4. The trace had one solve of 5.9 s, and a witness's check of 5.1 s after it.
We first took that for a slow clearing. It was a central solve, with nobody lying.

**Cause.** A stand-in's line kept its held flow only in its bounds, which are its rating less that flow. A line with no rating has bounds of 950,000,000 MW, whose last digit is 0.12 W.
So two lines in series, one rated and one not, carried flows 0.05 W apart, and their losses were no longer [twins](../../decisions/twins.md).
When that difference cancelled the difference of their relaxations, it was a close call. Before the rule for twins, such calls befell 3% of intervals at 70,000 buses.

The same rounding had been mended twice where it showed: the central solve added it back beside a large factor, and each stand-in stated it among its rests.

**Fix.** A limit keeps what its bounds have no digits for (`Limit.Hold`). The central solve's correction is deleted, and a stand-in needs no rest for a line with no rating.
In one process, the interval takes 1.65 s in place of 9.63, at the same cost and prices. That is one run each, on a busy machine.

**Test.** `TestHeldLinesInSeriesCarryOneFlowWhateverTheirRatings`
