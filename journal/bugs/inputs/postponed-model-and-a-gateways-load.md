# A gateway's load counts under the wrong model when an amendment is postponed

**How it shows.** A new model of the outside is meant for interval 3, and is postponed to 5. The operator's own load for a gateway in interval 4 is under the old model, and is still bid under the new. One that was given ahead for the new model is bid under the old.

**Found by.** A reading of the rule for [which inputs count](../../decisions/inputs-by-permanent-numbers.md). Format 4 did not have this bug, since each input recorded its model.

**Cause.** `inputs_from` is the interval that the file was meant for, and nothing says which model a load in the meantime is for. Only a gateway, or a piece whose inputs are reset on request, is in both files.

**Not fixed.** `propose` could decline a file whose `inputs_from` is earlier than its amendment, which would end the first half. The second needs the load to name its model.

**Test.** `TestAGatewaysLoadKeepsToItsModelThoughThatIsPostponed`.
