# A disclosure of thousands of islands held a replica for most of a second

**How it showed.** A region of 8,500 buses disclosed that its lines join them in pairs. A replica took 0.8 s of processor time to reject that, where the true disclosure took
0.06 s to accept. The agent could send it again and again, and was not named.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Each island has a boundary bus. To validate a disclosure the replica opens a copy of the region. That made an opening report, whose slopes are dense in those buses,
and went through the whole network once for each of them.

**Fix.** A copy's opening report has no slopes, since nothing clears a market on it. Only a solve's search for a proof of infeasibility still makes them, and that is off the loop. And one pass through the network now serves a boundary bus of every island. The islands take
0.02 s, whether or not the agent has signed their equivalent too.

**Test.** `TestADisclosureOfThousandsOfIslandsIsNotCostlyToOpen` and `TestThousandsOfIslandsThatAreSignedForAreNotCostlyToOpen`.

**Cost.** None.
