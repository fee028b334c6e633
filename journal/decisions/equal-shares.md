# Equal shares, to the milliwatt

**The problem.** A unit without telemetry ramps from its published output. If that is 4.7 W off, and load then moves by just its ramp limit, the next price is a needless penalty.
Equal offers are ordered by a tilt of $0.000002 over their range, so an error of $10⁻¹² moves 100 W between two 400 MW units. [The bug](../bugs/market/central-solve-leaves-other-watts.md) had six more causes.

| cause | it moved | cure |
| --- | --- | --- |
| The interior-point method took a step that did not cut the gap for the end of its digits. The corrector had only overshot. | 5 W | Up to ten plain steps. |
| A unit that was held after a move of microwatts had too small a slope, and its price ran off. | 0.3 W | It may pass its limit by its last digit. |
| A requirement whose price was $10⁻¹³ counted as having room. | 16 W | That is judged as the method's end is. |
| A witness allowed a central solve 10 kW a unit. | 5 kW on purpose, and $5,000 for $1 | 10 mW in all. |
| It allowed a round of bids 1 W. | 0.6 W on purpose | 1 mW. |
| Rounding: of an offer plus its tilt, and of a factor times a shadow price. | 4 W at $900; 160 W on three buses | **The take-back evens the shares.** |

**Our wrong guess** was that the first needed a room that has a price only in the take-back, and so a new format. The room was 0.3 W from full only because the solve had stopped short.

## Rounding

Once the marginal units and the priced limits are known, the offers' own prices cancel, and the shares follow from the tilts alone. Those are small, so their rounding is nothing.
The take-back's equations give that move in one more use of their factor (`evening`). A larger move than rounding explains is a true difference between offers, and is left alone.

| option | |
| --- | --- |
| **Even the shares, by up to 800 W a unit** | On 27 triangles the worst error fell from 160 W to the last digit. Of 2,500 hard pools, those in which the two solves differ by 0.2 W fell from 7 to 1, which was the third cause. |
| The same, by up to 10 kW (built: `mostEvenMW = 0.01`) | A region cannot check the move, so replicas that all lie could make it too. `TestReplicasThatAllLieCannotChooseByWayOfATakeBack` allows them 1 kW, and failed. They can already move a two-thousandth of a range before the take-back. |
| [Keep the digits of the offer plus its tilt](equal-shares/fine-price.patch) (built) | It cures the 4 W and not the factors. `TestTheShortageOfAnInterconnectionEndsInBids` failed with it. |
| A tilt a hundred times as large (reasoned) | It divides the watts by a hundred, which covers less than 800 W does. Prices would be off by $0.0002. |
| Send the tilts' own prices, so that regions can check the move (reasoned) | It would need no cap in MW. It takes a second vector of prices in every last round. |
| Round the start of a ramp (reasoned) | Three thirds no longer add up. To round only outwards breaks ramp limits. |

## What a witness allows

Honest rounds were within 10⁻¹² MW at 25,000 buses. Ten checks of 4,700 in the hard pools, some of which have units of ten million MW, were over 1 mW. Such a round now gives way to a central solve.

To demand the same bits of a central solve would be simpler, but two releases could then never witness each other. We imitated another release by starting from seven times the gap.
The outputs differed by under 10⁻⁹ MW in all on six workloads of up to 9,000 buses, and by 10⁻⁸ or more in 3% of the hard pools' intervals.
A witness that differs only withholds its signature, so nobody is named, and a majority that runs one release goes on.
The other path already failed the comparison of prices and names in two of those workloads and three quarters of the hard intervals, all with reserves. A room's price is not unique, which is the likely cause.
