# Replicas that all lie could hide an island's imbalance beside a capacitor

**How it showed.** Load ended exactly where a unit at $35 did, and the next unit was at $300. An honest region of 4,000 MW and 200 units had an idle loop that magnified 300,000 times.
Replicas that all lie made a central solve as if its load were 5 W more. Every agent's checks passed, and the price was $300. At 40,000 MW, a loop of 30,000 times was enough.

**Found by.** Our own attack on [a cure for another bug](joined-islands-a-few-watts-short.md), which we then ran without that cure.

**Cause.** An island's few watts of imbalance are what make its price unique. A region holds its outputs to the scheduled injections within a milliwatt, and a share of its figures for the arithmetic.
That share grows with what its capacitors magnify, and here it had grown beyond the imbalance.

**Fix.** A capacitor magnifies the error in how power divides among the boundary buses, but not in its sum. So a region whose allowance is magnified over 100 times now also checks the sum for each of its pieces, and counts only 100 times in that.
That is some 3 mW at 4,000 MW, and leaves room for thousands of equal loads that all round the same way.
Witnesses make the same check of a central solve. No proof rests on it, so no round of an earlier program can convict its leader, and a leader that tells this lie is turned down but not named.

That left [a second way](imbalance-hidden-in-magnified-injections.md) to widen the sum's allowance, which has since been closed for any one region. The allowances for such a region's [own lines](../network/line-priced-beside-a-capacitor.md), and for [its units' prices](equal-offers-beside-a-capacitor.md), are still magnified.

**Test.** `TestReplicasThatAllLieCannotHideAnIslandsImbalanceBesideACapacitor` and `TestAScheduleThatHidesWattsBesideACapacitorIsTurnedDownButConvictsNobody`.

**Cost.** None that we could measure. We played some 70,000 dispatches of tuned grids, with figures of up to 9 × 10⁷ MW, and with neighbours that had huge phase shifts, closed breakers or very weak lines.
Even without that factor of 100, as many were saved as before, in as many rounds, and no honest sum used more than a sixth of its allowance.
