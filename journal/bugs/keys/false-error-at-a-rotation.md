# An agent logged a false error when its keys were rotated

**How it showed.** A running agent's keys were rotated. At the amendment it logged the error "version 2 of the pool lists none of this agent's keys", and a tenth of a second later it rejoined with those keys.

**Found by.** A developer, on real processes.

**Cause.** The state machine has only the keys that it was built with. The node logged its complaint first, and only then looked in `keys.json` and built a new one.

**Fix.** The node looks first, and drops that one complaint if it finds the listed keys.

**Test.** `TestAnAgentThatHasItsNewKeysOnDiskReportsNoTrouble`. `TestAnAgentWhoseNewKeysAreElsewhereReportsTrouble` shows that a true complaint stays.

**Cost.** None.
