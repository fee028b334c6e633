# Pairs in another region's name could pay for a line's overload

**How it showed.** Most replicas and one agent had an honest region pass 300 MW on its own line, which was rated 100 MW after an outage, with nothing listed. The region was told the true overload at a
shadow price that rounds to nothing. The rest of the cap was on two pairs that cancel, and that named the dishonest region as the line's owner.

**Found by.** The review of 582b9f50.

**Cause.** A region added up a line's shadow prices over pairs of any owner, but listed only its own.

**Fix.** `check.OwnPairs` groups pairs by owner and line.

**Test.** `TestAnotherRegionsPairsCannotPayForTheOverloadOfALine`.

**Cost.** None.
