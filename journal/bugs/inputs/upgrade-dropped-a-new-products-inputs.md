# An upgrade dropped the inputs for a product that replaces another

**How it showed.** Under 55123b86, a reserve product was to be replaced, and an obligation for the new one got 204. After the agent's upgrade it was not bid. A link that was to move had the region sit out.

**Found by.** A test that checked a record of requests against the promises, on real processes.

**Cause.** That program notes no [claims](../../decisions/claims.md), and each input was taken to be for what its number meant at the upgrade.
And only a new region file showed that the old program had run again, so notes from a first trial outlasted a change of settings.

**Fix.** An input for an interval under a scheduled amendment is for the link or interface that has its number then, as the old program would have bid it.
The `numbering` note, which that program writes at every start, shows that it has run.

**Test.** `TestAnUpgradeKeepsTheInputsForAProductThatReplacesAnother` and the two beside it.

**Cost.** Nothing says whether a plan for a product came before the amendment, so it is [doubted](../../decisions/doubts.md), and must be sent again: `TestAnUpgradeGivesANewProductNoFarPlanOfTheOneThatItReplaces`.
If a link only gets another number, the region is warned that it will sit out, and must send the input again.
