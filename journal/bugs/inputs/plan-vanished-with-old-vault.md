# A lost plan went unnoticed, and an unconfirmed change counted as a loss

**How it showed.** With every replica restored and the agent's `data` lost, a unit's confirmed stop was gone, and nothing said so. The other way round, a standby sat out after a bid that had a file which was never confirmed.

**Found by.** A review of the inputs, and then tests on the real programs.

**Cause.** The store inferred a loss from whether it could make the last saved bid again. A plan is in no bid yet, and an unconfirmed change is in no vault.

**Fix.** The vault [counts its changes](../../decisions/bids-and-losses.md#telling-a-loss). The folder keeps the confirmed count, and from format 4 the commitment's salt carries it.

**Test.** `TestAConfirmedPlanDoesNotVanishInSilenceWithAnOldVault`, `TestAStandbyGoesOnThoughTheLastBidHadAChangeThatWasNeverConfirmed` and `TestAVaultThatLacksOnlyBidsHasLostNoInputs`.

**Cost.** About 30 bytes and one unsynced write for each change. A bid that is made while a change is on its way takes 26 ms longer, on average, on a busy machine.

**Still open under format 3.** The salt must stay plain there, or 55123b86 could not open the bid. Only the folder has the count, so a standby still sits out after such a bid.
We tried nothing more for that format, since the switch cures it. `TestAStandbyUnderFormat3GoesOnAfterAnUnconfirmedChangeWasBid` is expected to fail.

## What nothing can notice

Take a backup after the last dispatch, confirm a plan, and then put the agent's folder and every replica back. While all the replicas answer, a write sends no message to any other agent, and no bid has been made since.
So every disk and every running process is just as it would be had the plan never been sent. In that history the region must bid, so it bids in this one too.

Only a write that leaves a trace elsewhere would differ. It could wait for a quorum of the other agents, as settling does. Each request of each region would then cost every agent a write: 160,000 for one request from each of 400.
And no trip could be confirmed while that quorum is away. That was not built, for a fault that is beyond the assumptions.
