# Replicas that all lie can have a dispatch sealed that is not the optimum (open)

**How it showed.** They can do each of these, and every agent seals the result:

| lie | worth | why it passes |
| --- | --- | --- |
| Leave in the watts that should be taken back: 4.7 W in an island, and 20 W on a priced limit. | If a ramp then has under 10 W to spare, the next price is off by a jump: $547,800/h in the test. | An honest take-back can stop short too, at a jump that other agents cannot see. |
| Choose which of two limits is priced, if they fill within a milliwatt. | Up to $7,000/h for each MW on that limit. | Either price is right for loads a few watts apart. |
| Misstate the factor of a priced pair. This was found by reading. | 10⁻⁸ of it, times the outage's gain: about $2 at a gain of 100,000 and the usual cap. | `sameFactor` allows that much, which is far more than rounding needs. So does `shareTolerance`, for [a named contingency's large shares](../network/figures-beside-a-large-factor.md#beside-a-very-short-line) at a gain of up to 1,000. |
| Pass a change of prices off as a tilt. | $0.000002/MWh, as far as full lines magnify it: $0.0187 in the test. | No region can tell it from other offers' tilt. |

**Found by.** A reading of the journal and SECURITY.md against the promises. SECURITY.md had called them all limits.

**Cause.** The last column has each.

**Cure.** For the tilt, [a stricter check](../../decisions/equal-shares.md#a-second-vector) was built and failed: with rising offers they still move a price by $0.036. None has been built for the others. Under format 3 they can also let go of a pair with a factor over 10, or leave an absurd region unguarded. [Format 4 allows neither](../../decisions/no-limit-let-go.md): `TestReplicasThatAllLieCannotLetGoOfAPair`.
They could also misprice an offer by up to $0.20 beside a vast price, since a region's tolerances grew with its highest price. Under format 4 those of an offer and of a border stop at $0.004, and a dispatch whose rounding is more is not signed. That failed no more intervals of 1,048 tuned grids. `TestReplicasThatAllLieMispriceNoOfferBesideAVastPrice`

**Test.** The others in `internal/power/solver/coordinator/sealed_choices_test.go`, which are expected to fail.
