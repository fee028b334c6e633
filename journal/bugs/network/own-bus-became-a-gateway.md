# A member's bus kept its own load when it became a gateway

**How it showed.** A bus with 120 MW of load passed from a member to a network outside the pool, and became that member's gateway. Every later dispatch had 617 MW of generation for 550 MW of load, with no violation and no warning.

**Found by.** A tester, on real processes, while attacking [the cure for a gateway's old load](../inputs/gateway-load-outlived-its-model.md).

**Cause.** That cure looked only at the buses that had been gateways under the old model. A region with no model stored nothing to compare with.

**Fix.** The store always says which model it is under, if only none. Our first cure took a store that named its pool but no model to have had none, and a second tester had an upgrade drop a gateway's confirmed loads so. At a change of model, the loads that requests gave for a new gateway are dropped too. A row for it in `loads.csv` keeps the agent from starting, as for any gateway.

A third tester then showed that an earlier program's store names no model, so that nothing was dropped if the model changed in the same restart as the upgrade. The agent now looks at the region's enrolments. If all of them have the model and the equivalent branches that its file has, the stored loads stand. Our first cure compared the buses too, and a fourth tester had an ordinary new bus stop an upgrade so. Otherwise it does not start with a load for a bus that is a gateway, or may have been one.

Format 1 enrolled no model. So a file that the *old* program cut again, with the same equivalent branches, is not told from the one before it.

**Test.** `TestABusThatBecomesAGatewayDoesNotKeepItsOwnLoad`, `TestAGatewaysLoadOutlastsAnUpgradeThatChangesNoModel`, `TestAnUpgradeKeepsTheLoadsOfARegionThatHasAddedAnOrdinaryBus` and `TestABusThatBecomesAGatewayInTheSameRestartAsAnUpgradeDoesNotKeepItsOwnLoad`.

**Cost.** One small write at an agent's first start. A region that has ever changed its model may have to send its inputs again when it is upgraded.
