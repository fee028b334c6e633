# A restart before an amendment dropped confirmed loads

**How it showed.** A region had confirmed loads for a bus, and edited `region.json` for that bus to pass to a network outside the pool. Its agent restarted before the amendment was made, and so sat out.
The operator put the old file back. The next dispatch was fresh and 50 MW short, and a planned load was gone too, with no warning.

**Found by.** A tester, on real processes.

**Cause.** [The cure for a bus that becomes a gateway](../network/own-bus-became-a-gateway.md) dropped that bus's loads for good at a start, on the word of the file alone.

**Fix.** They are dropped only if the region's newest enrolment has the file's model. Otherwise the agent does not start, changes nothing, and says to put the old file back. It could have taken no part on that file anyway.
The runbook left the new file in place from the edit until the amendment, which may be days, so any restart cost the region its place. It now says to put the old file back once the enrolment is made.

**Test.** `TestAStartOnAModelThatIsNotYetEnrolledDropsNoLoad`. We also ran the runbook's new steps on real processes, and killed every agent between them.

**Cost.** An agent that was down while such an amendment was made must be given the new `pool.json` before it starts on its new file.
