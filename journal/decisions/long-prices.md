# Magnified pairs are priced, and a bus's price may have over 15 digits

## The problem

A region that tunes a loop could have a plain neighbour [flooded](../bugs/network/many-outages-conceded.md) or [left out](../bugs/network/held-row-prices-a-neighbour-out.md).
We had argued that more digits would not help, and that 4,000 magnified pairs stall the central solve. Neither had been measured, and both were wrong.
The solve found the optimum and passed every exact check. Only the encoding turned it down.

## What was chosen

| change | what it gains by itself |
| --- | --- |
| A bus's price of over 15 digits is signed as a double, as a tie's was. Shorter ones keep their bytes. | Both bugs' tests are dispatched at the optimum. |
| So is a pair's overload, up to 10¹¹ MW. | A shift of 10⁶ MW at a factor of 900 or 9,000 no longer floods. |
| What pairs add to their lost branch's shadow price may pass 10¹¹. | Nor do 600 lines at a factor of 90,000. |
| The price at an island's root is not taken for a hard limit's, if the pool prices shortage and surplus. | Nor do two of the random grids below. |
| The pairs of the 16 outages that have most are neither counted nor rationed. | Nor does one outage that overloads a whole grid. |

Small random grids, tuned to resonate after an outage, with a phase shift on the capacitor. Each was solved centrally, whole and then with a region held.

| shift, MW | intervals | flooded | unguarded | a region left out, or another failure |
| --- | --- | --- | --- | --- |
| 100 | 391, then 395 | 17, then 0 | 0 | 7, then 3 |
| 10⁴ | 375 | 51, then 0 | 15, then 0 | the same 23 |
| 10⁶ | 349 | 203, then 47 | 53, then 15 | the same 49 |

We also gave one region of a real grid a capacitor with a factor of 50,000 and a shift of 360°. `tieline solve` of 10,000 buses, on three cores, took 25 s when it flooded, and now 16 s with 10,037 limits priced.
A step took about 55 ms of the meter with 8,700 pairs, and the same with 12,300. So we did not fold capped pairs into one term. At 25,000 buses it prices 24,388 limits. We did not try 70,000.

## What the outside judge says

It wants each price to a cent, and each overload to 0.01 MW. These are drills of a ring with a row of lines, and a shift of 2,000 MW.

| lines, factor, cap | largest price | before | now |
| --- | --- | --- | --- |
| 10, 600, $100,000 | 1.8 × 10⁹ | fails | passes |
| 600, 9,000, $2,000 | 3.2 × 10¹⁰ | flooded | fails, by its own rounding |

The second has a closed form.

| | the fall in price across the capacitor | a line's overload, MW |
| --- | --- | --- |
| exact | 32,398,799,999.99 | 43,198,399.0 |
| exact, with the capacitor's last bit changed | 32,398,800,000.14 | |
| ours | 32,398,800,000.27 | 43,198,399.0001 |
| the judge's | 32,398,801,048.52 | 43,198,400.398 |
| the judge's, with that bit changed | 32,398,801,071.62 | |

## What no design can have

**The cents of such a price.** A reactance is a double, and its last bit moves a price by about 10⁻¹⁶ times the factor of itself: 15 cents above. Format 3's is right to 10 digits there, and to 8 at a factor of 90,000. Format 4's is [right to 13](../bugs/network/figures-beside-a-large-factor.md), for the doubles that it was given.
`TestALongPriceIsRightToTenDigitsThoughOneBitOfAReactanceDecidesItsCents` has it. No offer is near such a price, so that moves no output at its bus.

**0.01 MW of an overload beyond 10¹¹ MW.** No lost branch may carry over 2 × 10⁸ MW, so that takes a factor of 500 or more, and the last bit then moves it by 0.01 MW.
Such a pair still floods its region: `TestAPlainNeighbourThatOneRegionFloodsHasEveryOverloadListed`. That is a choice. With no such bound, the rows with a factor of 90,000 and a shift of 10⁶ MW were solved, and a random grid then failed its checks instead.

## What a liar might try

- Bring a vast price to one bus of a neighbour, to widen that region's tolerances. They grew by 10⁻¹³ of its highest price. Beyond 10⁹ they now grow by 2 × 10⁻¹⁵ of it, and no price may pass 5 × 10¹².
  So replicas that all lie can then misprice its offers by $0.02, or by $0.20 beside a factor of 10,000. It was $0.001, and format 4 bounds it at $0.004.
- Overload a whole large pool by 16 outages. That is solved like a shortage, and has no bound of its own on time.
- Have a neighbour's boundary priced at 10¹⁰. That is the market's optimum, and its settlement follows. A tuner could already have 5 × 10⁸.
