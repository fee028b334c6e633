# The check of the promises did not see a round that came by a detour

**How it showed.** `check/run --seeds 91006 --hostile --strict` once said that an agent had acted on a round without its certified update. Two detours, of just the sizes of an update and a certificate, had reached that agent moments before.

**Found by.** A tester of the core, on real processes.

**Cause.** The record did not say what a detour holds. The check was wrong, and any drill in which a detour came first could have failed by chance.

**Fix.** The record describes the message inside, and `acts_in_order` counts one that reached the agent so. `certified` verifies such a certificate like any other. At first it did not, which a second tester showed to be less strict.

**Test.** `TestTheRecordShowsWhatADetourCarries`. The failed run's record has no such descriptions, so it cannot be checked again.

**Cost.** None.
