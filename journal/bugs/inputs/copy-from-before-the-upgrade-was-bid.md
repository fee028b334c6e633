# A copy from before the upgrade had its old files taken

**How it showed.** An open tie carried 26.9 MW.

**Found by.** A test of the upgrade.

**Cause.** Every upgraded copy begins at generation 1.

**Fix.** At equal generations, the digests must agree.

**Test.** `TestAnOldCopyThatIsUpgradedLaterDoesNotBidItsFiles`.

**Cost.** None.
