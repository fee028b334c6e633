# A transformer's losses left out its second ratio

**How it showed.** With both ratios at 1.1 the cost was $3,092.78/h. The same transformer, stated with ratios of 1, gave $3,113.00.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** The reactance was in effect referred to the second bus, and the resistance was not.

**Fix.** The resistance is multiplied by the square of the second ratio. The reactance and the tap keep their bits, on which a tie's two ends must agree.

**Test.** `TestATransformerLosesAsMuchHoweverItsRatiosAreStated`.

**Cost.** None.
