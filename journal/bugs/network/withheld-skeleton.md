# A replica that withholds a very large skeleton has a region on a thin line left out

**How it showed.** A replica does not send one agent its skeleton. The other two then both do, and share the agent's line. With 420 kB, a line of 1 Mbit/s and a deadline of 20 s, the region is left out, and without the liar it is not.
At 60 s the time for a skeleton is three times as long, so it takes about 1 MB. That of 70,000 buses in 400 regions is 0.75 MB. Only an agent that lacks the whole skeleton is open to this, and it is sent it before the next interval.

**Found by.** A developer.

**Cause.** A skeleton is one message. No replica can tell whether another's copy is on its way, and the agent has nothing until one copy is whole.

**Fix.** A third replica waits until the second's copy could have crossed the slowest line. No update brings a skeleton that its sender is leaving to another replica. And a skeleton is packed, which takes that of 70,000 buses to 0.49 MB.
A replica that floods the agent's line still takes its share of it. Pieces that the agent asks for would not stop that either: see [the skeleton](../../decisions/skeleton.md#packing-it).

**Test.** `TestAReplicaCannotHaveARegionLeftOutByWithholdingAVeryLargeSkeleton`. It was also played once with 1 MB and a deadline of 60 s, and the interval was saved with every region in 21.6 s.

**Cost.** An agent that two replicas fail waits up to 5.5 s longer for the third.
