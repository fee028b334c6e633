# A lost plan went unnoticed, and an unconfirmed change counted as a loss

**How it showed.** With every replica restored and the agent's `data` lost, a unit's confirmed stop was gone, and nothing said so. The other way round, a standby sat out after a bid that had a file which was never confirmed.

**Found by.** A review of the inputs, and then tests on the real programs.

**Cause.** The store inferred a loss from whether it could make the last saved bid again. A plan is in no bid yet, and an unconfirmed change is in no vault.

**Fix.** The vault [counts its changes](../../decisions/bids-and-losses.md#telling-a-loss). The folder keeps the confirmed count, and from format 4 the commitment's salt carries it.

**Test.** `TestAConfirmedPlanDoesNotVanishInSilenceWithAnOldVault`, `TestAStandbyGoesOnThoughTheLastBidHadAChangeThatWasNeverConfirmed` and `TestAVaultThatLacksOnlyBidsHasLostNoInputs`.

**Cost.** About 30 bytes and one unsynced write for each change. A bid that is made while a change is on its way takes 26 ms longer, on average, on a busy machine.
