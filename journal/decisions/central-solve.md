# The central solve

## The problem

Any one agent can force a central solve. That solve played the ordinary rounds on copies of the regions, and an auction's work grows with the cube of the limits that
bind. A region could make thousands bind with figures that are each ordinary. So [we measured what each region did](../reviews/attack-time.md), and left out one that stood out if the
solve was slow. That could be an honest region. And an absent region, whose stand-in has every line all but full, could not be left out at all.

## Options

| | |
| --- | --- |
| Better measures of who is to blame | They are no proof, and do nothing about a stand-in. |
| A faster auction | Tried before: it did not solve the stand-in. |
| A stand-in that lapses | It needs a new kind of evidence, and lets the absent region's lines overload. |
| **An interior-point method on the whole network** | A central solve has everyone's data, so it need not go through dense equivalents. A limit touches two buses, and a pair four. |

Only the last was built. [`ipm`](../../internal/power/solver/ipm/problem.go) states the equations. Three things make it exact enough for unique prices, with no second method to polish:

- **Numbers of 32 digits.** Twin limits are a tenth of a watt apart, and equal offers two millionths of a dollar. The method runs on until every output and shadow price is within 10⁻¹² of
  its bound or its price. The last ten digits cost about three iterations. A block of four such numbers fits two vector registers.
- **A breaker's far end is measured from its near end,** so a weight of 10¹⁸ never multiplies a difference of angles.
- **A hard limit gives way at $10⁹/MWh.** If any does, those prices are the proof that the interval is infeasible.

## Results

Westmark has 9,000 buses, and its largest region 1,525 lines. These are seconds on one core of a shared machine, with the solve's own check (`BenchmarkCentralSolve`). The old solve ended
every row but the first by leaving that region out.

| the largest region | without N-1 | with N-1 |
| --- | --- | --- |
| is honest | 0.8 (was 0.4) | 2.4 (was 1.7) |
| rates every branch at 0.01 MW | 1.7 | 10 |
| offers 90,000 MW each way, just inside the penalty prices | 1.4 | 10 |
| shifts every phase | 1.0 | 9 |
| rates at 0.01 MW, while all other lines lose 40% | 2.2 | 9 |
| is absent, with every line 10 kW from full | 1.3 (was 7 to 9) | 2.6 |
| the same with 3,700 lines; with 8,000 | 2.2; 2.2 | |
| is absent after the second row; after the third | | 11; 16 |

An honest solve takes 20 to 40 iterations, and these up to 90. In the simulator, whole intervals under the second and third rows took 10 to 12 s without N-1, and 16 to
18 s with it on 10 Mbit/s, with nobody left out. With that region absent afterwards they took up to 24 s, of which 5 are the wait for it. The referee's own N-1 check is too slow
for Westmark, and was off in those runs. Its simplex method also finds no shadow prices for the stand-in of the second row, though the dispatch's own pass the same conditions.

PGLib's 59 grids were each solved centrally for five intervals, with penalty prices and without. The slowest took 3 s. With hard limits `8387_pegase` takes 0.8 s where it took 8.8,
and a refusal of `10192_epigrids` 1.5 s. Of 20,000 small random markets, a third with absurd reactances and shifts, each ended in a dispatch or a proof, but for one whose liar was left out.

## Taking in pairs

Pairs are screened as the gap falls. A new one that is far overloaded finds no room near the optimum, so the method goes back to an earlier point. These are iterations with N-1.

| | honest | ratings | offers |
| --- | --- | --- | --- |
| back to a gap of what the worst new overload costs | 47 | over 249 | 233 |
| to a tenth of that | 44 | 248 | 132 |
| to a ten-thousandth of what all cost, if that is less | 64 | 100 | 115 |
| **that, and a new pair starts as if it had room** | 35 | 89 | 87 |
| never back | 40 | | over 400 |

Taking only the pairs that are over, or one for each line, made an iteration up to a quarter cheaper and the solve no faster.

## What we guessed wrong

- **That the first point should be near the optimum.** From a gap of 10⁵ the hard cases crept for 400 iterations. From 10¹³ they take about 55, and an easy one three more than before.
- **That the tilt on equal offers was harmless.** Over 90,000 MW it adds up to more than a region accepts, so no method could have dispatched such an offer. It now ends at 27,000 MW.
- **That a line's terms under 10⁻⁷ MW a radian were rounding.** On a breaker with a shadow price they move the prices by 10⁻⁷, and 17 of those 20,000 markets failed the exact check.
- **That the time would depend on the network alone.** With N-1 it depends on the pairs too. Tiny emergency ratings bring seven for each line, and a region of 4,200 such lines
  takes 40 s. So one rule of blame remains: after half the time, a region is left out if most pairs are on its branches, over three for each. Lines that another region overloaded had at most one each.

## Still open

- The offers above price thousands of pairs, which stopped a pool on 1 Mbit/s. [Floods of pairs](floods.md) says how much of that is mended.
- The rule for pairs is no proof, and cannot touch an absent region. A stand-in's lines cost the square of its boundary buses each, and ours had at most 49.
- An ordinary round with such a stand-in still spends its sixteenth of the time before it gives way.
