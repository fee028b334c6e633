# A HEAD of a stream blocked its connection

**How it showed.** A probe got 200, and no answer to its next request, at a replica and at an agent.

**Found by.** A test of the clients.

**Cause.** Both handlers went on streaming.

**Fix.** They end after the headers.

**Test.** `TestTheHeadOfAStreamLeavesItsConnectionFree`, in both packages.

**Cost.** None.
