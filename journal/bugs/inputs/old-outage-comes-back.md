# A line that came back to its former owner brought back its old outage

**How it showed.** A region said that a tie was out. The tie and its bus then passed to another region, where it was repaired, and later passed back. From then on it was dispatched as open, and nothing said so. No fault was needed.

**Found by.** A tester, on real processes.

**Cause.** An agent kept its inputs for equipment that had left, and passed over them only while that was away. The operator could not overrule them meanwhile, and an empty list overrules nothing. Only loads and offers had to be named anew.

**Fix.** When an agent starts on a file that takes equipment over, it drops every past entry for each bus, generator and branch that its last file lacked. Its store now lists the branches for that purpose.
So a branch that left under an earlier build is not recognised. Our first cure also dropped the inputs for what an upgrade only suspected to be new, and a tester so lost a confirmed cost from a whole disk. Plans for intervals to come are the operator's to [send again](../../../docs/procedures.md#changing-a-regions-equipment), as after any takeover.

**Test.** `TestALineThatComesBackDoesNotBringTheOutageThatItLeftWith` and `TestAnUpgradeDropsNoInputsForEquipmentThatItOnlySuspectsToBeNew`.

**Cost.** The store has one more list.
