# Reserve figures fall back to their product's old number

**How it showed.** A region owed 80 MW of spinning reserve, and regulation was put first. Later the operator listed its inputs and sent them again, or began a new vault. It then owed 80 MW of regulation.

**Found by.** A test of the fixes, on real processes.

**Cause.** [A move](dropped-product-stopped-the-pool.md) is only a claim in the vault. The listing did not apply it, and the files do not show it.

**Fix.** The listing, and `given` for an interval to come, have the new numbers. Where a figure has moved, they leave out that interval's reserve figures that have lapsed, whose numbers it may have taken.
The folder keeps a copy of the claims of `region.json`, and a new vault starts from that.

**Test.** `TestInputsThatAreListedAndSentAgainStayWithTheirProduct` and `TestANewVaultKeepsTheRegionsOwnFiguresWithTheirProduct`.

**Still open.** A new vault reads the CSV files under today's numbers, and so does an agent that takes a CSV file again after discarding all its inputs.
So does a new folder that is given the old `region.json`. The files name no product, and the agent does not rewrite them. A cure needs the rows' claims in the folder too, or names in the files. Neither was tried, for want of time.
`TestANewVaultKeepsAFilesFiguresWithTheirProduct` shows it.
