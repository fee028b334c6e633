# A tie that one end opened kept its angle limit

**How it showed.** An open tie, with a shift of 10 degrees and limits of 8, was listed as 34.9 MW over. Under hard limits the interval was refused.

**Found by.** A test of the fixes for wrong figures.

**Cause.** Only the end that opened the tie lifted the interface that stands for its angle limits.

**Fix.** The limits are lifted where the regions' interfaces are joined, whoever opened the tie.

**Test.** `TestATieThatOneEndOpensHasNoAngleLimit`.

**Cost.** The rule holds in every format, so a pool must take such an interface only once no party runs an older program.
