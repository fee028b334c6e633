# Closed ties to an undispatched region count as open (open)

**How it showed.** A founder was late, and served its own load. On the enrolled ring a tie of 60 MW then carried 104.5, and no violation was listed.
The same befalls every newcomer, and a region whose stand-in lapses while it is absent.

**Found by.** A reading of the journal and SECURITY.md against the promises. A run on real processes confirmed it.

**Cause.** The replicas have no network for a region that has never signed one, so [its stand-in is empty](../../decisions/undispatched.md).

**Cure.** None has been tried. A region could enrol its equivalent, as it does its gateways. `--begin-together` covers only the founding.

**Test.** `TestADispatchWithoutALateFounderOverloadsNoTieOfTheEnrolledGrid`, which is expected to fail.
