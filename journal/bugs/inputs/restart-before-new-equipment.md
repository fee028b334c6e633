# A restart before new equipment was amended left the region out

**How it showed.** An operator edited `region.json` and ran `pool rotate`, as the runbook said. The agent restarted while the consents were being collected, and sat out every interval.

**Found by.** A tester, on real processes.

**Cause.** The command could enrol only the file that the agent starts from, and an agent whose file differs from its enrolment takes no part. Advice to put the old file back afterwards only shortened that time.

**Fix.** `pool rotate --region FILE` enrols a copy, and the runbook now leaves `region.json` alone until the amendment is made.
We did not have the agent fall back on an older file by itself. It would then bid a grid that its operator had told it was wrong.

**Test.** `TestARegionEnrolsNewEquipmentWithoutTouchingTheFileThatItsAgentStartsFrom`.

**Cost.** One more flag. An operator who still edits the file in place has the old risk.
