# An attack on the exact checks, the central solve and stand-ins

One reader who had not written the code tried to move money, and then to stop the pool, with one region's figures. The aims are numbered from the worst: 3 is an
honest region left out, and 4 a feasible interval refused. We found no new way to move money. The tests are in `coordinator/sabotage_test.go` and `sim/gain_test.go`.

## Found and mended

The first three outlast their author: each stopped the pool for as long as the region stayed away.

| aim | what one region did | cause | cure |
| --- | --- | --- | --- |
| 4 | It left a stand-in whose line carries a million MW for each that crosses it. The neighbours' prices then passed $10⁹. | Terms were bounded bus by bus, and not at all with a capacitor enrolled. | No stand-in is taken whose lines together magnify by over 1,000: [`Gains`](../../internal/power/model/gain.go). |
| 4 | It left a stand-in with a link of next to no susceptance. When a neighbour opened a tie, angles ran out of range, or hid the flow on an honest breaker. | Any weight but 0 was valid, and harmless while the ring was closed. | Nor one that could put 10⁷ radians between its buses. |
| 4 | It left a flow of 10¹¹ MW, or a pair of its own with a factor of 10⁶, whose overload no dispatch could list. A rating of 10¹¹ MW was also kept by the check and not by the solve. | Nobody else screens a present region's own pairs, and an outage that the boundary cannot move had no weight. | Nor one with over 2 × 10⁸ MW in all. Such an outage is weighed like any other. |
| 3 | It signed one network and disclosed another. An honest region then could not converge on the schedule, and was left out. | The solve took its LODFs from the data, and agents took theirs from the equivalents. Those were compared only afterwards, with a tolerance. | A disclosure must give the very bits that were signed. That deleted three tolerances. |
| 4 | A load or a generator of 10⁻³⁰⁰ MW. | The tilt on its offer overflowed, and no figure was unusual. | A range under a microwatt is none. |
| 4 | A rating of 10⁻¹⁵ MW on a loaded line. | Its stand-in's two bounds rounded to one, so the solve failed its own check. | They are kept a digit apart. |
| 4 | Ten weak lines in a row, each ordinary, and 100 GW along them. An honest region's breaker then failed the exact check. | The tolerance left out the rounding of the angles as they were sent. | It allows for that. Beyond 10⁶ radians the row counts as unusual. |
| 4 | A row of overloaded lines took the island's first bus to $2 × 10⁷, or a capacitor magnified a shadow price. Other prices were then out by 10⁻⁹ and more, and failed the exact check. | All prices were worked out again from that one, through rounded equivalents. | If those fail, the optimum's own prices are tried, corrected only across breakers. One draw with a capacitor failed both ways, so a magnification of over 100 in all counts as unusual. |
| 4 | 1,500 lines that each carry 100 times a transfer, or 600 that do 1,000 times after an outage, made a price that cannot be published. | Each line was ordinary by itself. | That sum over its lines counts here too. |
| 4 | A line of 5 × 10⁶ MW a radian bound. An honest region could do this too. | Its pull on the prices was summed without fine parts, and the exact check failed. | A heavy line that is monitored gets them. |
| 4 | It said that its lines join its buses at random. With 4,200 lines a solve took 9 s for 1, and with 8,900 it used up 30 s. | Only the lines' numbers are enrolled. | A network that takes over 500 updates a line to factor, and three million more, is left out of a central solve. PGLib's worst is 152. |
| 4 | A capacitor put one line over after every outage, and witnesses would not countersign an honest leader's round. | The leader let go of the pair that they insist on, since that line had too many. | It keeps that pair as it does a priced one. |

**The price of the first three cures** is that a region is left out if its boundary buses are joined only by over 100 radians a MW, or only by lines that cancel. Its agent says so.
Cut into 8 and 40 regions, no PGLib grid of 100 to 14,000 buses came above 0.1 radians a MW, or above 1 of the 1,000. Measuring a topology took under a millisecond on 10,000 buses, and is done once.

We weighed bounding a line's terms by each cut of a spanning tree, which needs no solve. But with negative links every cut can be strong while the whole is weak.
We also weighed having an unfit stand-in lapse. Agents could not tell that from a leader who disconnects a region.

## What held

- Tuning a loop to within 10⁻⁶ of resonance, so that far outages are skipped as singular, got the tuner left out. At 10⁻⁴ it hid a neighbour's overload after an outage, and took a price
  from $90 to $10. That is a false reactance, which is the region's word. A magnification of over 1,000 is [now refused](../decisions/pairs.md#capacitors-that-cancel).
- About 2,500 draws of stand-ins with false limits, links, sheets and pairs were each refused or solved. Draws of extreme data for one region, among honest breakers, capacitors and
  interfaces, found five of the rows above. Unlike the older fuzzing, they went down to the smallest numbers, and then took the region away.

## Only read

That a region cannot list another's interface or branch, that the share of a held exchange cannot be steered, that the lazy audit of a brief skips no outage that matters, and that
the choice of a slack bus moves only watts.

## Still weak

A failed central solve still blames the most unusual figure, or nobody. Seven rows above were new ways to fail with no unusual figure, so there are probably more. And a region with a capacitor counts as
slightly unusual in any interval in which it has switched, so the next such way would have it left out.

In two draws of some thousands, a leader could not clear a round and asked for the data, while its witness could. That costs the leader its turn, and we left it.

## A cure that costs too much

Refusing a stand-in with a vanishing link undid an earlier cure. Add the branch `21 22 0 -0.05 0 400 0 0 0 0 1 -360 360` to `deploy/rehearsal.m`, so that region 2's only line is cancelled exactly.
`tieline solve` dispatches that grid, but a real pool now rejects region 2's result. The optimiser's own test of such grids did not notice, because its harness makes no check of stand-ins.

We left it so, since the attack stops the pool for good and the cure costs only a contrived region its place. Exempting exact cancellation would let the attack back in.
Two rules might do both jobs, and neither is built: take such a stand-in if a rated line bounds the angle across its faint link, or cover the region but treat it as undispatched if it is later absent.
