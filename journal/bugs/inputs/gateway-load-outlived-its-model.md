# A gateway's load outlived the model that it was given under

**How it showed.** Each feed had once sent the loads of its `region.json`, the gateways' among them. One holder of a gateway then left the pool, just as the runbook says.
Every later dispatch had 540 MW of generation for 510 MW of load, with no violation and no warning. The example `control.py` also swung the gateways' loads with the rest, and so had 1.5 MW generated for nothing.

**Found by.** A tester, on real processes.

**Cause.** A stored load overrules the region's file. So one holder bid its gateway's load of the old model, and the other that of the new one. [The digest](../network/outside-model-not-enrolled.md) covers only the file.

**Fix.** The store of inputs says which model its loads were given under, with that model's figures. At a start under another model, a request's load that only repeated the old figure is dropped, and so are the gateways' loads in a bid that was kept.
If the store has any other load for a gateway, or `loads.csv` has had a row for one, the agent does not start, and says what to do. Only the operator knows what takes the place of such a figure. The example leaves gateways alone.

A load that is sent after that start is the operator's word under the new model, even if its feed still reads the old file.

**Test.** `TestAGatewaysLoadThatRepeatedTheOldModelGivesWayToTheNewOne` and `TestAnOperatorsOwnLoadForAGatewayDoesNotOutliveItsModel`.

**Cost.** An operator that gives its gateways loads of its own must remove the folder `accepted` and send all its inputs again at each change of model, and intervals are refused until it has.
A store that an earlier program wrote takes the model that it first starts under, so upgrade before you change the model.
