# An absent region's loads paid for its losses

**How it showed.** A held region's signed `load_payment` was too high by its losses at its prices, by up to $1,406/h.

**Found by.** A test of the clients, on real processes.

**Cause.** `interior.Priced` works the served load out from the stand-in's net injections, from which the losses have been taken. The stand-in did not say at which buses.

**Fix.** It has each bus's losses, in format 4. Replicas see that they add up to the region's share, and that none cancel. A stand-in that was signed under format 3 has none, so its payment stays too high until its region is back.

**Test.** `TestAHeldRegionHasTheFiguresThatItHadWhilePresent` holds every region of random markets at its own boundary values, and found no other difference. `TestAStandInCannotMisstateItsLosses`.

**Cost.** Up to nine bytes a bus in each stand-in of a pool with losses. Replicas and auditors see those shares. A liar can still choose which of its buses take them.
