# A standby showed a wrong opening of an undispatched region

**How it showed.** The opening of the last bid had another commitment than the one that was sealed.

**Found by.** Reading the code. A test of the store then showed it.

**Cause.** The bid was salted with the count that the vault knew to be confirmed, which leaves out its last change.

**Fix.** Unless the folder has a mark from that opening, every change in the vault is counted.

**Test.** `TestAStandbyOpensTheLastBidOfARegionThatHasBecomeUndispatched`.

**Cost.** None. If a change was still on its way at the opening, the salt remains a guess.
