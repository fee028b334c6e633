# A member's bus kept its own load when it became a gateway

**How it showed.** A bus with 120 MW of load passed from a member to a network outside the pool, and became that member's gateway. Every later dispatch had 617 MW of generation for 550 MW of load, with no violation and no warning.

**Found by.** A tester, on real processes, while attacking [the cure for a gateway's old load](bug-gateway-load-outlived-its-model.md).

**Cause.** That cure looked only at the buses that had been gateways under the old model. A region with no model stored nothing to compare with.

**Fix.** The store always says which model it is under, if only none. Our first cure took a store that named its pool but no model to have had none, and a second tester had an upgrade drop a gateway's confirmed loads so. At a change of model, the loads that requests gave for a new gateway are dropped too. A row for it in `loads.csv` keeps the agent from starting, as for any gateway.

One case is still open, and a third tester showed it. An earlier program's store names no model, so nothing is dropped if the model changes in the same restart as the upgrade. Refusing to start on such a store, if it has a gateway's load, might cure that, and has not been tried.

**Test.** `TestABusThatBecomesAGatewayDoesNotKeepItsOwnLoad` and `TestAGatewaysLoadOutlastsAnUpgradeThatChangesNoModel`. `TestABusThatBecomesAGatewayInTheSameRestartAsAnUpgradeDoesNotKeepItsOwnLoad` is expected to fail.

**Cost.** One small write at an agent's first start.
