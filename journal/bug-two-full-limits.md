# A leader can choose between two full limits that rounding cannot tell apart

**How it showed.** Two ties in series have the same emergency rating, and numbers that put their relaxations two microwatts apart in one interval. A leader prices the looser, the honest witnesses
countersign, and $140,000 an hour moves from one region to another. With numbers that nobody chose, we reckon on [one in 10,000](last-digits.md#what-a-witness-does) of the intervals in which two limits fill together, or fewer in a small pool.

**Cause.** Only the relaxations say which of the two is priced. They are drawn from a range of 10 W, so now and then two are closer than a witness can measure a flow.

**Fix.** Still open. We tried letting no round of bids be the last if a limit that has no price is within 4 mW of being full, so that the central solve would decide. That passes the test. But the
leader then left the tighter pair out of the round altogether, where a breach of two microwatts is far below what screening can see, and had its way as before. By reading, it could also give the tighter limit
a price of next to nothing. So we did not keep that rule. A cure must find, among all limits and not only those of the round, any that are nearly full and depend on those that are priced.
Ending every interval in the central solve would do too, but shows the replicas everything.

**Test.** `TestLeaderCannotChooseBetweenTwoFullTiesThatRoundingCannotTellApart`, which is expected to fail.

**Cost.** None so far.
