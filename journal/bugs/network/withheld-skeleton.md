# A replica that withholds a very large skeleton has a region on a thin line left out

**How it showed.** A replica does not send one agent its skeleton. The other two then both do, and share the agent's line. With 420 kB, a line of 1 Mbit/s and a deadline of 20 s, the region is left out, and without the liar it is not.
At 60 s the time for a skeleton is three times as long, so it takes about 1 MB. That of 70,000 buses in 400 regions is 0.75 MB. Only an agent that lacks the whole skeleton is open to this, and it is sent it before the next interval.

**Found by.** A developer.

**Cause.** A skeleton is one message. No replica can tell whether another's copy is on its way, and the agent has nothing until one copy is whole.

**Fix.** Still open. Copies that went one after another would take as long, since the liar's turn must be waited out. The cure is to send it in pieces that the agent asks for, with a list of their digests.
That would at most double the size that is safe, and a liar that floods the agent's line takes half of it anyway.

**Test.** `TestAReplicaCannotHaveARegionLeftOutByWithholdingAVeryLargeSkeleton` is expected to fail.

**Cost.** None so far.
