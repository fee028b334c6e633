# No central solve could take the holder of a gateway

**How it showed.** In a pool with an outside network, each interval that needed a central solve was refused, or left honest regions out. The replicas said that the disclosed data had other ratings than the report.

**Found by.** A test of [the dated schedules](old-schedule-comes-back.md), on real processes. That fix caused it.

**Cause.** A report dates its figures for the outside, but a disclosure did not carry the date. No test had a holder disclose its data.

**Fix.** A disclosure with an outside network carries it.

**Test.** `TestACentralSolveTakesTheHoldersOfGateways`.

**Cost.** A few bytes in such a disclosure.
