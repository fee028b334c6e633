# A split-off bus took another's load

**How it showed.** A load of 80 MW was confirmed for bus `12/3` of a RAW file. A breaker at node 2 was opened, and the file was cut again. The 80 MW were bid at `12/2`, and 70 MW were shed.

**Found by.** A test of the operator's procedures, on real processes.

**Cause.** The parts of a bus were named by node, but numbered by rank. And the store knew a bus by its number alone.

**Fix.** The number follows from the node. Two nodes that are a multiple of 97 apart ask for one number, and an earlier program's cut has other numbers.
So the store also notes the name of each bus that a cut adds. If such a number changes hands, a request's load lapses with a warning, and a file's has the region sit out. Both are foretold.

**Test.** `TestASplitBusKeepsItsNumberWhenAnotherBreakerOpens` and `TestASplitBusNeverTakesTheLoadOfOneWhoseNumberItGets`.

**Cost.** The first cut with this program renumbers a split-off bus unless its node was its rank plus one. A listed bus's load is [doubted](../../decisions/doubts.md) if its name goes to another number: `TestALoadDoesNotStayWithItsNumberWhenItsBusGetsAnother`. One with no name has only its number.
