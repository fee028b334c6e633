# A gateway's load counts under the wrong model when an amendment is postponed

**How it shows.** A new model of the outside is meant for interval 3, and is postponed to 5. The operator's own load for a gateway in interval 4 is under the old model, and is still bid under the new. One that was given ahead for the new model is bid under the old.

**Found by.** A reading of the rule for [which inputs count](../../decisions/inputs-by-permanent-numbers.md). Format 4 did not have this bug, since each input recorded its model.

**Cause.** `inputs_from` is the interval that the file was meant for, and nothing says which model a load in the meantime is for. Only a gateway, or a piece whose inputs are reset on request, is in both files.

**Fix.** The store [records its last bid under the old model](../../decisions/inputs-by-permanent-numbers.md#a-file-that-does-not-come-when-it-was-meant-to), and no load up to that counts under the new one. So a load is for the model that is in force in its interval.

**Test.** `TestAGatewaysLoadKeepsToItsModelThoughThatIsPostponed`.
