# An amendment that replaced two replicas left the clerk with no file for them

**How it showed.** A clerk submitted to replica 1 alone an amendment that replaced replicas 2 and 3. Replica 1 adopted it, but `pool amend` failed and left `pool.json` as it was. The new replicas could not confirm that file, so no majority could ever hold the amendment.

**Found by.** A tester, on real processes.

**Cause.** Since [an earlier fix](amendment-confirmed-by-one-replica.md) the command waits for a majority of the new roster, and it wrote the file only after that.

**Fix.** The command still fails, since no majority holds the amendment. But once any replica has adopted it, the command writes the file, and says to start the new replicas with it and to run again.
A replica that lies about that gains nothing, because the amendment has its consents and `--offline` would write the same file.

**Test.** `TestAnAmendmentThatAMinorityHoldIsNotConfirmedButReachesTheClerksFile`.

**Cost.** The clerk's file can be a version ahead of the pool, until the command has been repeated.
