# An upgrade hid a takeover

**How it showed.** In a test of the inputs alone. An amendment gave a region another's unit while it ran an earlier program. Its first start on the new file was also the upgrade, and it awaited nothing. It would have bid that unit at its file's figures, as fresh.

**Found by.** A developer, as the cost of [an earlier cure](../inputs/inputs-stayed-with-the-former-owner.md). Only a line of the runbook guarded against it.

**Cause.** An earlier program's store does not say what the region's file had, and was taken to have had all that is now enrolled.

**Fix.** The data folder has the dispatch in force. If that covers the region, the file had what was enrolled under its roster. If it does not, the region may be absent just because it has yet to start on its new file. It is then taken to have had only what all its enrolments share.

**Test.** `TestATakeoverIsFoundThoughItsFirstStartIsAlsoTheUpgrade` and `TestTheDataFolderSaysWhetherTheDispatchInForceCoversTheRegion`. `TestAnUpgradeAsksNothingForEquipmentThatWasTakenOverBeforeIt` still holds for a region that is taking part.

**Cost.** A region that once took over equipment, and is upgraded while it is absent or has no data folder, sits out until it has sent its lists and named that equipment.
