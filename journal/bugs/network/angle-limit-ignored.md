# Angle limits were not kept

**How it showed.** A tie with a limit of 3 degrees was dispatched at 8.6, with no violation.

**Found by.** A review of the defaults that only a warning or a document covered.

**Cause.** They were read only for a warning.

**Fix.** In a DC network the angle fixes the flow. An even limit is a second rating, which the agent folds into the first. An uneven one is an interface, since ratings have no direction. Nothing that is signed changed, and the power flow behind the warning is gone.

**Test.** `angles.txtar`.

**Cost.** A case whose angle limits bind costs more. An assembled pool needs the `--interface` flags that `pool cut` prints for uneven ones.
A case with over 1,024 uneven limits is refused.

**A second bug.** At first an uneven limit beyond `RATE_A` took no interface, so a `rate_a` that was raised past it met its tighter side both ways: 52 MW for 100.
Every uneven limit now takes one. The tighter side still stands in where a pool leaves that interface off its map. `TestAnUnevenAngleLimitKeepsItsLooseSideWhenARatingIsRaised`
