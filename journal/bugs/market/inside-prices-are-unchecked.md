# A region can publish inside prices that its own network contradicts (open)

**How it showed.** An empty bus midway between two others was given a price $10 off, and the replicas' checks passed it. So did two loss parts of plus and minus ten times the price of energy.
With a capacitor there is no range at all, and with a phase shifter the loads' payment is unchecked. False resistances move the losses that all regions share.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** Inside prices are [held only to a range](../../decisions/checking-figures.md), which the region's own stated loss factors widen. Loss parts are checked only in their sum.

**Cure.** None has been tried. The replicas have the whole network in the stand-in, and could price it as they do when it is held. Enrolled resistances would bound the losses.

**Test.** `TestARegionCannotPublishAnInsidePriceThatItsNetworkContradicts` and `TestTwoFalseLossPartsCannotOffsetEachOther`, which are expected to fail.
