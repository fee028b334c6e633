# Guarding against an unchecked outage left an honest region out

**How it showed.** A workload with a factor of 9,332 had all six intervals saved in a drill, with that outage published as unchecked. Once [such outages were guarded against](outage-beside-a-capacitor-not-guarded.md), its only region was left out and the first interval was refused.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The region held that outage's pairs to the allowance of one that is checked. The rounding of its outputs broke two of them, by 0.01 and 0.055 MW.

**Fix.** An outage that is published as unchecked has ten times the allowance for rounding, which is 0.5 MW at the largest factor. No promise of 0.01 MW is made for it. With the allowance lifted, an outside judge found that workload at most 0.23 MW over a rating after the outage. With no guard it had been 343,000 MW over.
A screening keeps only a line's two worst outages, so at first two unchecked ones within that allowance could hide a breach after one that is checked. The checked ones are now also screened by themselves.
Since then the wider allowance has gone: an unchecked outage is [held at the unrounded outputs](../market/rounding-beside-a-large-factor.md).

**Test.** `TestRoundedOutputsBesideAnUncheckedOutageLeaveNoRegionOut` in `internal/power/coordinator`. It passed before those outages were guarded against, and failed after. `TestUncheckedOutagesDoNotHideABreachAfterOneThatIsChecked` fails without the second screening.

**Cost.** Such a pair may be that much over its rating. The checks of outages that are published as checked are the same.
