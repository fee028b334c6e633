# A replica could make an honest one's messages wait behind its own

**How it showed.** By reading the new [detours](broken-link.md), and then in a test of real links. An honest carrier passes on 125 small messages a second for each sender and receiver. A proposal
with a good header and a false lock passes the carrier's checks, and took 1.3 ms to reject in a pool of 40 agents, and 5.6 ms in one of 400. Sent by way of two carriers, that is more than an agent's loop
can do at 400. The carriers' own rounds would then wait for seconds, and the region would be late. That last step is arithmetic: we did not play it on a whole pool.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A node shares out its loop by link, and keeps each link's order. So a liar's detour took the honest carrier's share, and its place in the queue.

**Fix.** An agent keeps the detours of each sender and carrier in a small share of their own, and drops those that find it full. A detour may be lost in any case.

**Test.** `TestAFloodOfDetoursDoesNotHoldUpItsCarrier`.

**Cost.** An agent that is 32 messages behind on one detour loses the next, and must ask again.
