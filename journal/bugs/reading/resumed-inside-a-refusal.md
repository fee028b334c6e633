# A reader that resumed inside a refusal heard of intervals twice

**How it showed.** `Watch` from interval 3 gave a refusal of intervals 1 to 4.

**Found by.** Reading the code, in a test of the clients.

**Cause.** `First` was moved on for every outcome but the first.

**Fix.** It is moved on for that one too.

**Test.** `TestAReaderThatResumesInsideARefusalIsToldOfNoIntervalTwice`.

**Cost.** None.
