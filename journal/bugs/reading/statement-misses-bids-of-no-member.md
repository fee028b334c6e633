# A statement reported lost bids for intervals before its region joined

**How it showed.** `statement --agent` said that the agent had no bid for each interval in which the region was no member.

**Found by.** A reading of the statements.

**Cause.** The count was what remained of all the pool's intervals.

**Fix.** The book counts the intervals in which the region was dispatched on a bid that nobody has.

**Test.** `TestNoBidIsLackingWhileARegionIsNoMember` in `statement`.

**Cost.** None.
