# Replicas that all lie could hide an island's imbalance in magnified injections

**Mended since,** by [allowances that a capacitor cannot widen](../../decisions/capacitors-and-allowances.md). The rest of this entry is from before that.

**How it showed.** It is the case of [an earlier bug](imbalance-hidden-beside-a-capacitor.md), but the 4,000 MW of load lay between a line and a second capacitor, which led to two boundary buses.
Replicas that all lie made a central solve as if that load were 5 W more. Every agent sealed it, and the price was $300 for $35 in five intervals of five.

**Found by.** A tester, on real processes.

**Cause.** The earlier cure allows a region's sum 100 times the rounding of its terms, and counted the scheduled injections among those terms.
But they are equivalent injections, which a capacitor magnifies. Here they were 24 million MW each way, though no real flow was large. The allowance came to 10 W, and an island's imbalance is 2.5 to 5 W.

**Fix.** Still open for many regions at once. In a central solve the scheduled injections now count once, and not 100 times. That is 0.1 W here, and 0.4 W at the largest flows that a dispatch covers. On real processes the region now turns the lie down.
An ordinary round keeps the wider allowance. There a leader only says how much of each bid is taken, and the region works out both its outputs and its injections from that.

We first counted them once in every round. But an ordinary round adds up hundreds of magnified terms plainly, and an honest one then missed the allowance by up to eleven times.
Those intervals went to the central solve, which fails on some such grids, and 7 of 8,146 drawn grids lost an interval that they had saved before. That cure was not kept.

The allowance still grows with a region's real figures. It would reach an island's imbalance at some ten million MW.
And each region's sum is bounded alone. A second tester built sixteen regions with a capacitor that magnifies 22,000 times, and liars hid 0.31 W in each, which set $300 again. Eight were too few.
We have not built a bound on the sum over an island, which no one region can check.

**Test.** `TestReplicasThatAllLieCannotHideAnIslandsImbalanceInMagnifiedInjections`. `TestReplicasThatAllLieCannotSpreadAnIslandsImbalanceOverManyRegionsWithCapacitors` is expected to fail.

**Cost.** None that we could measure. We drew some 12,000 grids with capacitors that magnify up to ten million times, with up to 4,000 units or with figures of millions of MW, under both methods, and forced half of them into the central solve.
Each saved the same intervals as before, with the same regions and in as many rounds. No honest central solve used more than a fifteenth of the new allowance.
