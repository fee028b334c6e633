# The conversion missed a takeover of format 1, and old rows in a new vault

**Found by.** A reading of [the conversion](../../decisions/inputs-by-permanent-numbers.md#the-conversion). Each test below fails without its fix.

## A takeover of format 1

**How it showed.** An amendment gave a region another's unit, and the region was upgraded before its next bid. Nothing kept it from bidding the unit at its file's figures.

**Cause.** Format 2 noted what a region had taken over and not yet bid. Format 1 did not, and the store took it to have had all that its file has. Format 4's [cure](../keys/takeover-hidden-by-an-upgrade.md) had gone with the claims.

**Fix.** `upgrade` writes that note, from the rosters and the dispatch in force. If that dispatch covers the region, it had what was enrolled then. Otherwise it had only what all its enrolments share. The dry run lists the questions.

**Test.** `TestAUnitThatARegionOfFormat1HasJustTakenOverIsNotBidAtItsFilesFigures`.

**Cost.** A region of format 1 that is upgraded while it is absent is asked about any bus or unit that it once took over, and has never given an input for.

## Old rows in a new vault

**How it showed.** Format 3 had moved spinning reserve from place 1 to place 2. A vault that was begun anew took a file's old row of 80 MW for product 1, and asked nothing.

**Cause.** The conversion asks about the rows in the vault, and a new one has none. The folder's files came afterwards.

**Fix.** If a number has ever moved, a vault with no files is marked, and the first files that it takes are converted too. Only the rosters since the region joined count, so a newcomer is asked nothing.

**Test.** `TestAVaultThatIsBegunAnewBidsNoOldRowUnderAMovedProductsNumber`.

**Cost.** In such a pool, rows that were renumbered long ago are asked about again with each new vault. A row does not say under which numbers it was written.
