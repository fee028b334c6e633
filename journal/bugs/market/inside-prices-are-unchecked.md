# A region could publish inside prices that its own network contradicts

**How it showed.** An empty bus midway between two others was given a price $10 off, and the replicas' checks passed it. So did two loss parts of plus and minus ten times the price of energy.
With a capacitor there was no range at all, and with a phase shifter the loads' payment was unchecked.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** Inside prices were [held only to a range](../../decisions/checking-figures.md), which the region's own stated loss factors widened. Loss parts were checked only in their sum.

**Fix.** Under format 4 the replicas price the stand-in as they do when it is held, and compare to the last digit (`check/reckon.go`). The payment must agree to about $1/h.
A result with losses states each branch's resistance and point. Those must give the tangents that the region bid, to the bit, and the losses and mean prices that the round counted.
They go with the result and not in the stand-in, so they are not stored, and no other agent sees them. The ranges remain only for format 3, whose programs must agree with this one.

A region can still [misstate a resistance or a point](false-loss-figures.md), as it can a reactance. It must then bid by it before it sees a price.
We did not cut `MaxLossSlope` to 0.25. That would refuse inputs that the market allows, and leave the lie within the bound.

**Test.** `TestARegionCannotPublishAnInsidePriceThatItsNetworkContradicts`, `TestTwoFalseLossPartsCannotOffsetEachOther`, `TestAClaimWithLossesIsWorkedOutAgainFromItsStandIn`

**Cost.** Each check of a result takes one more solve of its region, or six with losses. A result with losses has 18 more bytes for each branch.
