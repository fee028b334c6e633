# To drop the first of two reserve products stopped the pool

**How it showed.** Every region sat out, and every interval was refused.

**Found by.** A test of the operators' procedures, on real processes.

**Cause.** The second product moved to number 1. An input whose subject gets another number made its region sit out, which suits equipment, since its owner can keep the old numbers.

**Fix.** [The claim](../../decisions/claims.md) of such an input says which numbers its product and zone have come to have, and it is bid under those.

**Test.** `TestReserveFiguresGoWithTheirProductToItsNewNumber`.

**Cost.** For an interval that has opened, `given` shows the input under the number that it was sent with, and `in_force` under the new one.
