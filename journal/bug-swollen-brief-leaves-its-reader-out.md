# A large region can have a neighbour on a thin line left out

**How it showed.** Under N-1 a large region swells its neighbour's brief to 710 kB, and then declines or restarts. Each try draws a new dispatch with a new
copy. The neighbour is left out at 1, 2 and 3 Mbit/s, and stays in at 6 and 10.

**Cause.** One region decides how many bytes another must read, and the reader has one patience for all its briefs in an interval. One copy takes 5.7 s at 1
Mbit/s.

**Fix.** Still open. We tried no change. Two copies are always needed, and more time to read would also go to a hostile reader, for which [the
sum](../docs/protocol.md#the-sum) has no room at 60 s. The cures that are left are to bound a region's size when it enrols,
or to send only what has changed since the last brief.

**Test.** `TestRegionThatSwellsABriefAndDeclinesCostsItsReaderNothing`, which is expected to fail.

**Cost.** None yet.
