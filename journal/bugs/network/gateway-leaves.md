# Without one gateway's holder, the pool served a load that was nowhere

**How it showed.** An outside network exported nothing, and its two gateways had loads of 80 and −80 MW. The member that held the second was removed by amendment, or started late, or never enrolled.
Each time the others generated 590 MW for a load of 510 MW, and nothing was listed.

**Found by.** A tester, on real processes.

**Cause.** The gateways' loads add up to the schedule only over all the gateways. A member that is undispatched, or not in the roster, takes its own away.

**Fix.** No region is covered or held while an equivalent branch joins it to one that is undispatched or not in the pool. The leader refuses the interval and names both. Witnesses check it, and so do the region and its auditors.
`pool assemble`, `propose` and `consent` refuse a roster that lacks a holder, and say how to cut the regions again. That is not a rule of rosters, so an older `pool.json` can still be read and amended.

**Test.** `TestThePoolServesNoGatewaysLoadWithoutTheOtherGateways`, `TestNoPoolIsFoundedWithoutTheHolderOfAGateway`, `TestNobodyConsentsToARosterWithPartOfAnOutsideNetwork`, `TestAWitnessSignsNoDispatchThatLacksAGateway`,
`TestAnAgentSealsNoDispatchThatLacksAGatewayOfItsOutsideNetwork` and `TestAnAuditorFindsAHeldRegionThatLacksAGateway`.

**Cost.** Those intervals are [now refused](undispatched-gateway-holder.md). To remove a holder, the others must enrol again in the same amendment. A pool with no outside network is not affected, and no encoding changed.
