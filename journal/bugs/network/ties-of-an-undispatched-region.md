# Closed ties to an undispatched region counted as open

**How it showed.** A founder was late, and served its own load. On the enrolled ring a tie of 60 MW then carried 104.5, and no violation was listed.
The same befell every newcomer, and a region whose stand-in lapsed at an amendment while it was absent. A tie that an absent region had gained counted as open too.

**Found by.** A reading of the journal and SECURITY.md against the promises. A run on real processes confirmed it.

**Cause.** The replicas had no network for a region that had never signed one, and threw away one that no longer fitted the roster.

**Fix.** From format 4 on a member [enrols a stand-in, and an amendment refits a signed one](../../decisions/enrolled-stand-ins.md). The tie in that run carries 60.0 MW.
A member from an older format that has neither has the interval refused, unless each of its ties is open at the other end.

**Test.** `TestADispatchWithoutALateFounderOverloadsNoTieOfTheEnrolledGrid`. The referee judges `TestALateFounderAndANewcomerAreHeldAsTheyEnrolled`, `TestNoChangeOfMarketOpensAnAbsentRegionsTies`,
`TestAnAbsentRegionIsHeldOnTheEquipmentThatItEnrols` and `TestAnOldPoolGoesOnWithoutAStandInOnlyOnceTheTiesAreDeclaredOpen`.

**Cost.** See the decision. The worst are that the clerk sees each enrolled network, and that [a stand-in which nobody can use](unusable-enrolled-stand-in.md) has intervals refused.
