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
| **Even the shares, by up to 800 W a unit, and [by more if the prices show it](#beyond-800-w)** | On 27 triangles the worst error fell from 160 W to the last digit. Of 2,500 hard pools, those in which the two solves differ by 0.2 W fell from 7 to 1, which was the third cause. |
| The same, by up to 10 kW (built: `mostEvenMW = 0.01`) | A region cannot check the move, so replicas that all lie could make it too. `TestReplicasThatAllLieCannotChooseByWayOfATakeBack` allows them 1 kW, and failed. They can already move a two-thousandth of a range before the take-back. |
| [Keep the digits of the offer plus its tilt](equal-shares/fine-price.patch) (built) | It cures the 4 W and not the factors. `TestTheShortageOfAnInterconnectionEndsInBids` failed with it. |
| A tilt a hundred times as large (reasoned) | It divides the watts by a hundred, which covers less than 800 W does. Prices would be off by $0.0002. |
| Send the tilts' own prices, so that regions can check the move (reasoned) | It would need no cap in MW. It takes a second vector of prices in every last round. |
| Round the start of a ramp (reasoned) | Three thirds no longer add up. To round only outwards breaks ramp limits. |

## Beyond 800 W

A 3,000 MW flat unit moves 1.5 kW for $10⁻¹². That is a pair's cap of $2,000 times the last two bits of its factor. The factor travels with all its bits, but it is a quotient by the share that goes round the lost line,
so a short line or a large grid costs it three or four more digits. **Our wrong guess** was that over 800 W is rare. These are the pools of `tiedMesh`, of 660 with 4 to 300 buses, in which bids left an output over 1 W off. Central solves gave the same counts.

| the shortest line | 800 W at most | **untilted** | and a factor within 10⁻¹⁰ of 1 made 1 |
| --- | --- | --- | --- |
| 0.003 pu | 48, by up to 53 kW | 0 | 0 |
| 10⁻⁴ pu | 91, by up to 1.1 MW | 0 | 0 |
| 10⁻⁵ pu | 100, by up to 4.6 MW | 12 | 7 |

The tilts' own prices need no second vector. An untilted take-back already lowers each price by them, and now it lowers a flat unit's by the tilt **at which the unit ends**. Prices must agree across the network, so
a region that checks this has checked the shares. The leader finds the take-back as before, with its holds and cuts, and then shifts only its prices (`takeback/untilt.go`). No field is new.

- A flat unit may instead stay within 800 W of where it was. Or else two offers that differ by millionths, anywhere in the pool, would leave no untilted take-back. So only witnesses then hold the move of a room's price. The room must still stay full.
- Offers count as equal to $10⁻⁹, which is the agents' own tolerance. At $10⁻¹⁰, two of 15 pools of 3,000 buses stayed up to 229 kW off. At $10⁻⁹ none of 60 did.
- Replicas that all lie move under 1 kW in such a take-back, among units of 3,000 MW too. They can still leave the rounding in, or even two offers that differ by under $10⁻⁹.
- We left factors near 1 alone. That cures only one pattern, and adds a threshold on which parties could fall apart.

None of 86 intervals of six workloads, of up to 25,000 buses, needed it. Only the four in which the tilt is magnified do more work, which is about one more solve of the take-back's equations.
In 10,000 intervals of small markets, every output was within 0.03 W of the optimum in rational arithmetic, and no price was wrong.

An untilted take-back at first moved no rising offer by over 0.01 MW. So one limit that magnified its relaxation brought back the 800 W, for the whole pool. That bound now holds only for offers that the tilt moves by more.
Any other must follow its price as closely as in a plain take-back. Replicas that all lie can thus take out a magnified tilt that honest ones keep, as far as the flat offers' bounds allow.
We kept those bounds, or they could even offers that differ by $10⁻⁷.

## A second vector

Untilted prices show that flat offers end at equal shares. Plain ones show that they began there, and so are equal. One vector cannot show both, which is why the flat offers had those bounds.
Under format 4 an untilted take-back that moves such an offer far also carries the plain prices (`model/tilted.go`). The bound is the same, but is measured from the move that those call for.
Every take-back is untilted if it can be.

| option | |
| --- | --- |
| **The plain prices as a second vector, only beside a far move** | It cures the weak limit, and [the tilt that losses magnify](../bugs/market/losses-magnify-a-tilt.md). No tolerance is wider without it. |
| Drop the bounds (reasoned) | Replicas that all lie could move 10 MW between offers that differ by $10⁻⁷. |
| Even by up to 1/2,000 of a range unchecked, less what the round has used of that (reasoned) | No region could then stop the evening. But a take-back could move 200 kW where its tests allow 1. |
| Even the round's own point (reasoned) | Witnesses hold a bid's price to 10⁻¹⁴ of its size, and would have to allow $10⁻⁹. |
| [Let no flat offer stay put](equal-shares/strict-untilt.patch), so that no tilt can be made up (built) | The lie of $0.0187 ends. But offers that differ by millionths leave others 10 kW off, and with rising offers a plain take-back still moves the price by $0.036. |

So replicas that all lie can still pass off a change of prices as a tilt. To end that, regions must check that the tilt's prices are the projection of the tilts. That takes its moves too, which is a whole second take-back.
Even then the replicas could leave the true tilt in, since honest ones must where taking it out would cross an offer that other regions cannot see.

In 10,008 intervals of small markets, every output was within 0.011 W of the optimum in rational arithmetic, and every price within $0.000002. Before, they were within 0.02 W and $0.000011.
Twelve intervals of 9,000 buses took 8.4 and 8.8 s of processor time, against 7.4 and 9.6 before, on a busy machine.

## Very short lines

A factor lost digits in three places. The first two cures left 3 of the 12 pools above, and the third left none.

| the very short branch | what cancelled | cure |
| --- | --- | --- |
| a lost tie | 1, less what it carries itself | `sharpen` subtracts with fine parts. |
| a lost line | 1, less its rounded `Self` | Its region adds up the other lines' flows, and scales what it sends to fit the `Self` (`contingency/short.go`). No field is new. |
| the full one | the shares at its two ends | One solve with fine parts, once a pair needs it (`heavyShares`). |

`tieline solve` took 5.0 s of processor time before and 4.9 s after at 9,000 buses, and 10.4 s and 10.9 s at 25,000. Those are means of two runs on a busy machine.

That left two in series between boundary buses, whose link is rounded, and the lines of a named contingency. The table has how far a 3,000 MW unit was off its share, at the worst of 11 reactances from 10⁻³ to 10⁻⁷ pu.

| cure | two named ties | two named lines between boundary buses | two named lines inside | two in series |
| --- | --- | --- | --- | --- |
| A named contingency with a gain over 1,000 corrects its gains with fine parts (`trip.sharpen`). | none | 4 MW | 100 MW | 4 MW |
| Regions also state `FineCouplings` and `FineSelf`, which make up for rounded links and terms too (`wideShares`). | none | none | none | none |

Only a line that weighs over 10⁶ MW/rad (10⁻⁴ pu), or has such terms, has those fields. Each is at most 4 × 10⁻¹⁵, so a liar gains nothing that a false `Self` would not give it.
We did not build the other cure, which is to measure all these as closed breakers. Every party would make several solves of the skeleton for each, and that grid has 215 under 0.001 pu.

## An offer at the shortage price

A bid is measured from the unit's last output, and its `Price` includes the tilt there. At $5,000 the last digit of that sum is worth 45 W of a 100 MW unit.
The take-back evens that out, except within watts of a unit's limit, where its slope vanishes. That is where such a unit stands when all load is cut.

A bid already states its `Tilt`, so the auction now adds back what the sum lost (`Bid.FinePrice`). No field or check is new.
Of 6,000 pools of three buses, at four shortage prices, 1,834 differed by over 0.2 W before. The first cure left 375, all at $4,096, since digits are finer below a power of two.
With that allowed for, none of 900 differed at $4,096 and $5,000.

## What a witness allows

Honest rounds were within 10⁻¹² MW at 25,000 buses. Ten checks of 4,700 in the hard pools, some of which have units of ten million MW, were over 1 mW. Such a round now gives way to a central solve.

To demand the same bits of a central solve would be simpler, but two releases could then never witness each other. We imitated another release by starting from seven times the gap.
The outputs differed by under 10⁻⁹ MW in all on six workloads of up to 9,000 buses, and by 10⁻⁸ or more in 3% of the hard pools' intervals.
A witness that differs only withholds its signature, so nobody is named, and a majority that runs one release goes on.
The other path already failed the comparison of prices and names in two of those workloads and three quarters of the hard intervals, all with reserves. A room's price is not unique, which is the likely cause.
