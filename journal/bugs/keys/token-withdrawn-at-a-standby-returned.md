# A token that was withdrawn at a standby came back with the move home

**How it showed.** It was replaced before the takeover. After the move back it stopped a unit in a saved dispatch.

**Found by.** A test of the fixes to takeovers and restored folders.

**Cause.** A takeover withdrew nothing, since a token that the standby lacks may have been added at home after the copy.

**Fix.** Each folder keeps the hash of every token that it has listed. A takeover withdraws those that it has had and lacks. To withdraw all that it lacks would have shut out every feed that was added after the copy.

**Test.** `TestAStandbyWithdrawsOnlyTheTokensThatItHasHad`.

**Cost.** One small file. Replacing the copied tokens at a standby withdraws them at home too. A standby that an earlier program made has no such file until it has run, so make it again.
