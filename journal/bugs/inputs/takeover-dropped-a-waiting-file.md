# A takeover dropped the file of a scheduled change from the vault

**How it showed.** A standby from before an amendment took over, and then another did. From the change's first interval the region was absent for want of its file, while `/readyz` gave 200.

**Found by.** A test of the operator's procedures, on real processes.

**Cause.** A run kept only the files of the rosters that it knew. And readiness did not ask whether the agent had the enrolled equipment.

**Fix.** The vault notes the newest roster that any run has heard of, and a run that knows less drops no file. An agent without the file in force is not ready.
A vault that only 55123b86 has written has no such note. So a run drops none of its files until a bid of its own has been saved.

**Test.** `TestARunDropsNoFileOfAnAmendmentThatItHasNotHeardOf`, `TestARunDropsNoFileOfAnAmendmentFromAVaultOfFormat3sProgram` and `TestAnAgentWithoutTheEnrolledEquipmentIsNotReady`.

**Cost.** A file that is of no more use may stay in such a vault until the next start or amendment.
