# The switch to format 4 stopped a pool that had an undispatched member

**How it showed.** `consent` and `amend` passed, and then every interval was refused until a late founder started.

**Found by.** A test of upgrades on a real pool. No release has the bug.

**Cause.** Format 4 refuses an interval while a tie is closed to a region with no stand-in. The checks of a switch only counted the regions that it would leave behind.

**Fix.** They refuse a switch while the dispatch in force has an undispatched member, unless `--despite` names it.

**Test.** `TestNoSwitchStopsAPoolThatHasAnUndispatchedMember`

**Cost.** Each of those commands reads one dispatch more.
