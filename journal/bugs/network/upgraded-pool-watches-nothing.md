# An upgraded pool watched no line that lacked RATE_C

**How it showed.** After the step from format 2, a tie of 90 MW would have carried 123 MW had another tripped. Nothing was listed.

**Found by.** A review of the defaults that only a warning or a document covered.

**Cause.** Older programs cut such a line with no emergency rating, and `upgrade` only counted them.

**Fix.** `upgrade` gives each its normal rating in `region.json`, and keeps the old file. It can be run again on a folder that an earlier program upgraded. Until then that operator cannot consent to format 4 in a secure pool, or to turning N-1 on.
To read the missing rating that way would have changed what old exports of bids mean.

**Test.** `TestAnUpgradedRegionWatchesTheLinesThatANewOneWould`.

**Cost.** An old file has no `RATE_B`, so a line that has a higher one is watched more tightly than in a new pool, until its region is cut again.
