# True exports did not rerun if an undispatched region shared an interface

**How it showed.** A late founder had a branch of an interface that a present region shared. With the true exports, `solve` said that there was no dispatch, since the interface was 110 MW over its limit. The saved dispatch was right.

**Found by.** Random runs of a real pool. No release has the bug.

**Cause.** The rerun's last check picked an interface's sharers by their exported data, and an undispatched region has none.

**Fix.** It picks them by their boundary values, which an absent region has from its stand-in.

**Test.** `TestARerunCountsALateFoundersPartOfASharedInterface`.
