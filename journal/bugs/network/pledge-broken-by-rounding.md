# A region at the very bound broke its pledge with the file that it enrolled

**How it showed.** Its capacitor was exactly at its share of the bound, and it was left out of every interval.

**Found by.** A test of 150,000 random regions, of which one did this. No release has the bug.

**Cause.** The pledge was made with no margin, and its checks round in other ways.

**Fix.** A region pledges only what it would keep with capacitors that are a millionth stronger.

**Test.** `TestNoRegionPledgesWhatRoundingCouldBreak`

**Cost.** A grid that is exactly at the bound needs `--allow-compensation`.
