# Replicas that all lie could hide an island's imbalance in magnified injections

**How it showed.** It is the case of [an earlier bug](bug-imbalance-hidden-beside-a-capacitor.md), but the 4,000 MW of load lay between a line and a second capacitor, which led to two boundary buses.
Replicas that all lie made a central solve as if that load were 5 W more. Every agent sealed it, and the price was $300 for $35 in five intervals of five.

**Found by.** A tester, on real processes.

**Cause.** The earlier cure allows a region's sum 100 times the rounding of its terms, and counted the scheduled injections among those terms.
But they are equivalent injections, which a capacitor magnifies. Here they were 24 million MW each way, though no real flow was large. The allowance came to 10 W, and an island's imbalance is 2.5 to 5 W.

**Fix.** Still open.

**Test.** `TestReplicasThatAllLieCannotHideAnIslandsImbalanceInMagnifiedInjections`, which is expected to fail.

**Cost.** None so far.
