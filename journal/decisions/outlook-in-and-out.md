# What goes into an outlook, and what comes out

[outlook.md](outlook.md) has the second run itself. This is about its two ends.

## The problem

On an evening of RTS-GMLC (8 July 2020, 17:00 to 23:00, four regions, N-1), four shortages came unannounced while 1,725 MW of turbines stood off.
Agents already took inputs ahead. But solving those shows plans that were secret, and a false forecast costs its author nothing.

## What a false forecast draws out

`go run ./bench/leak -outlook` has the best-connected region bid honestly in every binding interval. In each outlook it adds load at its ties, up to their ratings either way, and reads
only what is published. A unit that is between its limits has its offer in its bus's price. The table counts the other regions' units that no binding dispatch showed as marginal.

| grid | outlooks | units | named to a cent: exact offers | coarse | coarse prices miss the binding ones by, $/MWh | rounds with a true forecast: exact, coarse |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 buses in 10, seed 731906 | 6 | 166 | 52% | 8% | 0.37 | 1.1, 1.1 |
| the same with `--market` | 6 | 186 | 57% | 2% | 0.54 | 1.6, 1.5 |
| 9,000 in 40 | 6 | 926 | 34% | 3% | 0.19 | 1.4, 1.2 |
| `goc2000-40` | 6 | 182 | 30% | 2% | 0.24 | 1.1, 1.1 |
| 2,000 in 10 with `--market`, seed 88117 | 12 | 153 | 76% | 1% | 0.36 | 1.2, 1.1 |
| 9,000 in 40, that seed | 12 | 812 | 50% | 7% | 0.18 | 1.2, 1.2 |
| 9,000 in 400, that seed | 2 | 995 | 30% | 3% | 0.17 | 1.5, 1.6 |

True forecasts drew out none. So **an outlook on a region's last bid is not harmless:** the first plan was to make that the whole default, and it gives away half the offers in an hour.
The attack is a floor. It lies only about load, and not about ratings, reserves or its network. What it names under coarse prices lies within a cent of a rung anyway.

## Ways to bound it

| option | why not, or what it costs |
| --- | --- |
| Limit how far a forecast may be from the last load | The liar can move offers, outages or ratings instead, and a true trip looks the same. Not built. |
| Publish prices, and no set points | A part's leaf hashes its outputs with no salt, so a few moved units can be guessed back. Load and shortages are under that same digest. It needs a second kind of leaf in audited code, and neighbours and replicas would still see all. Not built. |
| **Give the outlook only coarse prices** | Chosen. It is 60 lines in the honest agent, and holds whatever anyone else does, since the second run never has the true price. The rungs are 10% apart. It costs accuracy, as below. |
| Coarse, but each region spreads its offers across the rung in their true order | [ranked.patch](outlook-in-and-out/ranked.patch). It foretold three of the four shortages, and prices miss by $0.15 to $0.26. Our attack names as few (1 to 8%). But a rank among *n* offers estimates the price to about a rung over √*n*, so a large region would have no bound worth stating. |

## The evening

Real processes, a period of 3 s, and each interval's inputs given twelve ahead without telemetry. The feed then sent them again with telemetry, as before. All 72 binding intervals were fresh in each run,
with the same four shortages: 22.00, 45.94, 9.80 and 20.25 MW. The last two runs shared four cores with a third, so a few outlooks ended short.

| every region shares | shortages shown half an hour before | false alarms | the mean price misses by: median, most | advisory dispatches, of 786 |
| --- | --- | --- | --- | --- |
| plans | 2, at about half to three quarters of their MW; the others 5 minutes before | 1 | $0.78, $4,910 | 786 |
| plans and offers | **all 4, from 58 minutes before, to 0.01 MW** | 0 | **$0.000000, $0.000000** | 786 |
| plans, with ranked prices | 3 | 0 | $0.57, $4,910 | 785 |
| nothing | 0 | 0 | $1.81, $4,919 | 784 |

**A wrong guess:** that rounding prices could not move a shortage. All four are for want of ramping, which depends on which units were at the margin an interval earlier.
The error is about 20 MW in 5,500, where a real forecast of load misses by 1 to 3%. So the default stays private, and the manual says what that costs.

## Smaller choices

- **The same function as the bid.** `Store.Advisory` shares `makeBid` with `Open`, and works on a copy of the store. It takes 0.3 ms an interval for a region of 175 buses, and 36 ms for 16,000, with none of that under the store's lock. Ramps and stores need no code, since the second agent's dispatch in force is the advisory one before.
- **`wait_for_inputs` is passed over.** An operator whose feed is just in time would otherwise be absent from every outlook.
- **The newest advice for each interval, and not the newest outlook.** Otherwise a shortage 50 minutes off would vanish at each dispatch, until the next outlook got that far, and its alert would flap.
- **`verify` fails on advice unless it is asked for.** A script that runs `verify && apply` must not be handed any. The figures are also one level down in the document, for programs that check nothing.
- **One file for each advisory dispatch, with no sync.** The ledger would chain, scrub, repair and back up what nobody needs after a day, and a sync could queue ahead of its own.
- **A console fetches no advice during an interval's rounds,** and drops a fetch that an opening overtakes. At 70,000 buses an outlook is 5 s of a 10 Mbit/s line.

## What reading costs

`go test ./internal/node/api -bench Outlook`, on four shared cores, with twelve advisory dispatches of random prices. Each is the mean of three, the first of them cold.

| | 72 buses in 4 | 9,000 in 40 | 70,000 in 400 |
| --- | --- | --- | --- |
| one on disk; a day of them | 1.6 kB; 5 MB | 61 kB; 0.2 GB | 565 kB; 2.0 GB |
| `/v1/outlook`, 4 kB | 0.8 ms | 6 ms | 29 ms, and 0.5 once it is summed |
| with regions | 1 ms | 2 ms | 12 ms, 0.8 MB |
| one signed document | 2 ms | 17 ms | 97 ms, 3.7 MB |
| all prices as CSV | 4 ms | 0.37 s | 2.5 s, 111 MB |
| a new client fetches and verifies all | 22 ms | 0.10 s | 0.62 s, 6.8 MB |

A real pool of 9,000 buses in 40, with the whole market, losses, reserves, stores and coarse prices, gave much the same: 3 ms for the outlook, 6 ms for the metrics, 9 ms for an agent's own, 26 ms for a document,
0.8 s for `export prices --advisory 12`, 0.2 s for `verify` and 2.4 s for `verify.py`. Its advisory dispatches took 120 kB each.

## What stands in the way

- Coarse prices hide no quantity. A false forecast still shows each unit's limits and ramp rates, and so a region's headroom.
- By that last figure, a day of the whole market at 70,000 buses takes 3.2 GB. A day of shortage there may not fit in 4 GiB, and was not measured.
- Nothing scores a region's forecasts. The two exports that would show a bad one must be joined by hand.
