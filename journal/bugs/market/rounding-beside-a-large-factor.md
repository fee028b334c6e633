# Rounded outputs broke a limit beside a capacitor, and its honest region was left out

**How it showed.** In a region of three buses, an outage had a factor of 830 on a series capacitor. The central solve failed, and the region was left out. One of 462 workloads that were tuned to factors of 1,000 to 9,900 had intervals refused for the same reason.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Outputs are published to six decimals, and a region checks its own pairs with those. It allowed 5 W for each unit of the factor. But after the outage, an output elsewhere on the loop can be magnified twenty times more than the lost flow is.

**Fix.** A region now holds all its own pairs at its unrounded outputs, with no allowance for any factor. At the published outputs it holds those whose outage counts as checked, to 0.005 MW. An outage that magnifies rounding as this one does
[counts as unchecked](../network/imprecise-outage-counted-as-checked.md), so nothing wrong is published as checked.

Plain ratings had the same fault: a region allowed 0.3 kW at its rounded outputs, whatever its capacitors made of them. It now allows up to 3 kW, which is still less than a proof takes. Of 20,000 tuned grids, those with a magnification under
10,000 had a region left out by the central solve 193 times before, and 24 times after. Those [remain open](../network/honest-region-that-resonates.md).

**Test.** `TestRoundedOutputsBesideAFactorOfHundredsLeaveNoRegionOut` and `TestRoundedOutputsBesideACapacitorThatMagnifiesThousandsOfTimesLeaveNoRegionOut` in `internal/power/coordinator`.

**Cost.** In a region whose capacitors magnify hundreds of times, replicas that all lie could misstate an overload by 3 kW where it was 0.3.
