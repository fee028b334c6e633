# Standbys that were still waiting confirmed a stale read

**How it showed.** Dispatch 5 was saved. With two standbys waiting for their claims, a replica that was behind confirmed that dispatch 2 was in force.

**Found by.** A test of the promises about standbys, at 55123b86.

**Cause.** A waiting standby was kept out of the vault's quorum, but not out of a probe's.

**Fix.** One rule decides both. A standby is also [blank](../../decisions/blank-voters.md), whatever its disk holds.

**Test.** `TestAStandbyThatWaitsEchoesNoProbe`, and the case of standbys in `TestAgentsWithNoStateLetNobodyGoOnFromAShorterHistory`.

**Cost.** None.
