# A standby that drew the last run's number never got its vault

**How it showed.** Once in 2,000 random runs, an agent that had just moved stayed in its claim for ever.

**Found by.** The random test of the inputs, with seed 30235 at 88ad614c.

**Cause.** A run's number is the second, and 20 random bits. Two runs on different disks began in one second and drew the same bits. The replicas' note was then neither that of a later run nor one that the new run had signed.

**Fix.** A run that is shown an entry under its own number, before it has written any, claims again.

**Test.** `TestARunThatDrawsTheLastOnesNumberClaimsAgain`.

**Cost.** None. Only the agent can sign such a note.
