# An amendment that redrew an interface left honest regions out for good

**How it showed.** An interface was moved from one tie to another. A region that now had no branch in it was absent from every later interval, with nothing in its `inputs.problem`. With two such regions of five, every interval was refused.

**Found by.** A tester, on real processes.

**Cause.** The agent went on listing the interface, because its file did. Replicas turn down a report that limits an interface in which only other regions have a branch.

**Fix.** An agent lists only the interfaces that the roster lets it limit. Its limit on any other is not kept, since a region may not limit flows that are wholly its neighbours'.
The text of the amendment names the regions whose limits lapse. The agent logs it, and shows it in `inputs.problem` until the limit is taken away.

**Test.** `TestARegionThatAnInterfaceIsDrawnAwayFromStaysInAndIsTold` and `TestAnAmendmentSaysWhoseLimitsOnAnInterfaceLapse`.

**Cost.** A limit on an interface that is not on the map at all is now in `inputs.problem` too. A redrawn interface has no limit until one of its new regions gives one.
