# Angle limits were not kept

**How it showed.** A tie with a limit of 3 degrees was dispatched at 8.6, with no violation.

**Found by.** A review of the defaults that only a warning or a document covered.

**Cause.** They were read only for a warning.

**Fix.** In a DC network the angle fixes the flow. An even limit is a second rating, which the agent folds into the first. An uneven one is an interface, since ratings have no direction. Nothing that is signed changed, and the power flow behind the warning is gone.

**Test.** `angles.txtar`.

**Cost.** A case whose angle limits bind costs more. An assembled pool needs the `--interface` flags that `pool cut` prints for uneven ones.
An uneven limit that lies beyond `RATE_A` takes no interface, so a `rate_a` that is raised past it meets its tighter side both ways.
