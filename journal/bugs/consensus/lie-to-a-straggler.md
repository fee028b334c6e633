# A round with a lie to a straggler is certified (open)

**How it showed.** The victim was 500 ms slow. The true version of that round was certified, the agents acted on it, and the liar was named only afterwards.

**Found by.** A test of lies under ordinary faults, on real processes.

**Cause.** A round does not wait for a straggler, so nobody yet knows what that was sent.

**Cure.** None has been tried. To wait for it in every round would let a straggler stall the rounds, which is also promised not to happen.

**Test.** `TestARoundWithALieToAStragglerIsNotCertified`, which is expected to fail.
