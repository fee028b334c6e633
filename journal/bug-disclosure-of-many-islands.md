# A disclosure of thousands of islands holds a replica for most of a second

**How it showed.** A region of 8,500 buses discloses that its lines join them in pairs. A replica takes 0.8 s of processor time to reject that, where the true disclosure takes
0.06 s to accept. The agent can send it again and again, and is not named. We have not played it on a whole pool.

**Cause.** Each island has a boundary bus. To validate a disclosure the replica opens a copy of the region, and that makes an opening report, which is dense in those buses.

**Fix.** Still open. We tried no change. Comparing the disclosed network with the signed equivalent first would not do, since the agent can sign that equivalent too.
The check must leave the loop, or a region's islands need a bound.

**Test.** `TestADisclosureOfThousandsOfIslandsIsNotCostlyToOpen`, which is expected to fail.

**Cost.** None yet.
