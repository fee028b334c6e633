# Rounded outputs can break a pair with a large factor, and its honest region is left out

**How it showed.** In a region of three buses, an outage had a factor of 830 on a series capacitor. The central solve failed, and the region was left out. One of 462 workloads that were tuned to factors of 1,000 to 9,900 had intervals refused for the same reason.

**Cause.** Outputs are published to six decimals, and a region checks its own pairs with those. It allows 5 W for each unit of the factor. But after the outage, an output elsewhere on the loop can be magnified twenty times more than the lost flow is.

**Fix.** Still open for an outage that is published as checked. The pair really is broken by the published outputs, so a wider allowance would seal a wrong answer. Tightening the pair [leaves it priced and not full](pairs.md#capacitors-that-cancel).

**Test.** `TestRoundedOutputsBesideAFactorOfHundredsLeaveNoRegionOut` in `internal/power/coordinator`, which is expected to fail.

**Cost.** None. An outage that is published as unchecked [has a wider allowance](bug-guarding-left-a-region-out.md), and the same can happen beyond that.
