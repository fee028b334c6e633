# A held link listed a surplus of 10⁻¹⁶ MW

**How it showed.** `verify.py` rejected a genuine dispatch, since the price called for no surplus.

**Found by.** A test of random markets, on real processes.

**Cause.** The link carried just its losses, so its relief had a range of one rounding error. `Published` snapped it to the wrong end of that.

**Fix.** In format 4 so small an injection has no relief.

**Test.** `TestALinkThatDeliversNothingHasNoSurplus`.

**Cost.** None.
