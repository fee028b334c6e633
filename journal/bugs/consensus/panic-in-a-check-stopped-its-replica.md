# A panic in a witness's check stopped its replica

**How it showed.** By reading, and then with a check that was made to panic. We know no round that does so today, but [one did](unchecked-round-panicked-witnesses.md), and it stopped every witness at once.

**Found by.** A reader of the code.

**Cause.** Only the check of a proof had a net. The others change the solver's caches, which a panic can leave half written.

**Fix.** A job that panics is now a rejection: a witness objects to the round, and a leader's solve has failed. The replica takes a new solver, and logs `trouble` with the stack. The simulator still fails a run for it. The checks that run on a party's own loop have no net, since they change what it stores.

**Test.** `TestAPanicInAWitnesssCheckIsARejection` and `TestAPanicInASolveStopsNoReplica`.

**Cost.** None.
