# After the upgrade, agents with whole disks said `shared_unknown`

**How it showed.** Seven agents said so of the last dispatch of format 2.

**Found by.** A check of the clients' record against the promises.

**Cause.** They had sealed it, and were stopped before they heard that it was saved. The record is then only in their piece of the dispatch, which the upgrade deleted.

**Fix.** The upgrade reads the shared overloads from each piece, and stores those.

**Test.** `TestTheUpgradeKeepsTheSharedOverloadsOfADispatchThatWasOnlySealed` and `TestAnAgentUsesWhatAnUpgradeKeptOfADispatchThatItHadSealed`.

**Cost.** None.
