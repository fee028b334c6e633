# A party whose state was damaged vouched as if its disk were whole

**How it showed.** It was only read. A damaged state goes back to its last whole write, which may be days old, and the party then counted like any other.

**Found by.** A reading of every quorum, for [the bug of empty disks](empty-agents-vouch-for-a-shorter-history.md).

**Cause.** Every start was treated alike, though this one knows that its disk is old.

**Fix.** The state is marked as a restored one is.

**Test.** `TestAReplicaWhoseStateIsDamagedKnowsThatItIsOld`.

**Cost.** Such a replica compares its vaults with its peers' before it is ready. It does not start if its disk is also full.
