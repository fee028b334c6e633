# Offer curves, ramps and penalty prices in the optimiser

## The problem

Real units offer in steps and cannot jump, and a real market prices a shortage in place of refusing the interval. RTS-GMLC did
not load, and one typo in a load had every interval refused. All of it had to work under both methods, with the witnesses' check,
each agent's own check and absent regions, and without putting every bus's load into the reports.

## One kind of unit

The optimiser knows only units that offer a range along one straight line.

- **A ramp limit** narrows a generator's range before the optimiser sees it (`grid.Region.Under`), and costs it no code.
- **A curve** is one unit for each piece within that range. Each piece stays where it lies on the curve, so its line does not change
  as the window moves, and its output is the generator's, clipped. Pieces fill in order because the price never falls.
- **A shortage** could run from 0 up to the load. We let it run from minus the load up to 0, with the load taken out of the base. A
  load of 1e8 MW then cancels exactly, and only what is served enters a sum. That matters, since balances are checked to 1e-6 MW. It also
  puts the [tilt](bids.md#equal-offers) at the right end: equal shortages are shared in proportion to load (counted up to 3,000 MW
  a bus), and an absurd load does not bend its price.
- **A line that gives way** is a row whose multiplier stops at the cap. The solvers already had a ceiling, for runaway prices. It is now
  one for each row. The update lists each overload, since a region cannot see the far end of a tie when it shows its result, and every
  check holds a flow to its limit plus the listed overload.

Under bids, all of a region's shortages are one block until a price reaches the shortage price. In plain rounds a shortage has no
slope until its price is half way there.

## Rounds

Ten flat steps on every unit, ramps of 5% an interval, and prices of $5,000, $1,000 and $7,000. Loads are as published for three
intervals, and then 10%, 25%, 50%, 50% and 20% higher, and as published again. The ramps cannot follow that, so up to 4,700 buses are short.

| rounds: cold; the nine warm intervals | bids | plain rounds |
| --- | --- | --- |
| `goc2000-40` | 8; 1 to 4 | 18; 5 to 29 |
| `goc10000-400` | 8; 1 to 3 | 22; 6 to 33 |
| synthetic, 400 regions | 9; 1 to 3 | 25; 7 to 44 |
| `goc10000-400-congested` | 9; 2 to 5 | 42; 19 to 178 |
| `8387_pegase` | 10; 2 to 5, but three intervals fell back | 33; 20 to 40 |

We had feared a wide shortage most, since thousands of buses then tie. Under bids it takes one or two rounds. What is hard is
shortage behind hundreds of binding lines. Plain rounds then need 60 to over 190, so such a pool meets the central solve after 50, and
discloses its data. That solve used plain rounds too, and did not converge in 200. It now bids, and tries plain rounds only if that fails.

## Absurd inputs

We ran random small grids with absurd loads and minimum outputs, islands and outages, for four intervals each, against a check of
optimality that shares no code with the optimiser. In each failure the pool left out an honest region.

| what failed | how often | what we did |
| --- | --- | --- |
| A region's cost outgrew its 15 digits. | 8 in 4,000, with the next | It stops at 9e10 $/h, as payments did. |
| A claim "moved more power than any grid could". | | With penalty prices the bound is 9.5e8 MW. |
| The rounding of prices, times two huge loads that cancel, broke the check of payments. | 2 in 80,000 | A load's payment uses the unrounded price. |
| 1e8 MW flowed through ordinary lines. Angles of a million radians then round to more than a watt. | 3 in 80,000 | While any region has such a figure, all get [16 more digits](breakers.md). |

About one interval in a hundred of these still falls back to plain rounds, after 15 with bids. In those that we looked at, more than 60,000 MW
of one bus's load was served, and the tilt then moved its price by more than a region will sign.

## What is weak

Plain rounds share equal shortages by the path that they take, and not exactly in proportion. Every step of that path is checked, but a
leader can bend it by using late reports.

## The details, in format 3

A contingency overload is paid once for each branch, because a price on each of its thousands of pairs would make its limit hard again.

Any offer is taken at its word. But supply below minus (`line_price_cap` + `surplus_price`), or demand above `line_price_cap` + `shortage_price`,
*outbids* the penalty prices: it pays to overload line after line. If a region has more than 10,000 MW of such offers, each MW
counted as many times as its price is beyond that bound, its agent logs a warning. The region is left out only if a central solve then fails.
