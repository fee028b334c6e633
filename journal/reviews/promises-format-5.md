# Format 5, checked from outside

A short check of `71989ab5`, unchanged and as real processes, by someone who wrote none of it. The machine had three to five runnable threads for each core, so no time here is a measurement.

## Finds

| find | state |
| --- | --- |
| [A lent unit came back on old inputs](../bugs/inputs/return-cut-as-an-undoing.md), if its return was cut for the wrong time. | The region's `consent` now declines that. The rest was mended later. |
| [A store that is not declared](../bugs/market/store-that-is-forgotten.md) runs on no energy, and its warning soon goes. | Mended later |
| [An undispatched region's store](../bugs/market/store-that-is-forgotten.md) idles until it is read. | Mended later |
| `check/documents.py` knew neither `hold_minutes` nor `mwh`, so it took such a pool for another. The manual and `verify.py` were right. | Mended. It verifies a drill with ten stores, and rejects an altered `mwh`. `check/` still plays no stores. |

The first three each showed twice, and not with the trigger left out.

## The scripts of earlier bugs

The four scripts and five cases of `e9d505af` pass. Of the 100 scripts of `55123b86`:

| scripts | verdict |
| --- | --- |
| 83 | They pass. |
| 2 | They pass when repeated, one of them once it had a Python 3.9. |
| 2 | They pass with `--ramp-minutes`, since `synth --market` now has stores. The changelog says so. |
| 3 | They pass with the switch to format 5 in place of that to format 3. |
| 6 | They pass with `pool recut` before `rotate`, and with permanent numbers. One of them gave the first find. |
| `discarded-file-comes-back` | Its subject is gone: no line gets another number. |
| `accent-in-a-windows-name` | It fails on purpose. |
| `year-of-rows-stalls-the-agent` | It fails, as R10 says. |
| `unconfirmed-bid-keeps-region-out` | It could not tell: its long file was not read before the opening that it aims at. Nor was it by `515aba9e`, on that machine. |

The eleven were restated on a copy, which has had no second reader.

## The record under faults

Each run had 600 buses in 13 regions, the whole market but for stores, three links, and new seeds. Only P23 was broken, in `refusals`.
Twice a quorum was lost just after a replica's receipt, and three intervals had no verdict until it was back. That is V1.

| scenario | seed | saved in time | partial | faults |
| --- | --- | --- | --- | --- |
| `chaos` | 5101 | 18 of 18 | 1 | 59 |
| `chaos-aimed --skip-idle` | 5102 | 18 of 18 | 0 | 22 |
| `leader-lies-faults --skip-idle` | 5103 | 17 of 17 | 2 | 8 |
| `takeovers` | 5104 | 15 of 15 | 0 | 11 |
| `regions-cut --skip-idle` | 5105 | 16 of 16 | 12 | 15 |
| `power-cuts` | 5106 | 11 of 11 | 0 | 68 |
| `refusals` | 5107 | 8 of 15 | 0 | 14 |
| `old-disks --skip-idle` | 5109 | 13 of 13 | 0 | 18 |

The first three began before the workload was asked for no stores. None was declared, and `hold_minutes` was taken out of the judge's copy of the market.
Those with `--skip-idle` ran the program with a clock that can be set.

The rig's patch gained two lines, which change nothing that is checked: its workload asks for no stores, and its liar follows a package that has moved.

## Stores

Two stores ran for 31 intervals, from the manual alone, and each had one reading that counted. The faults were a kill, an emptied disk, two absences, a refusal that lost a reading, the loss of every process, and a takeover.
A new model moved one store to another bus, and an amendment came while the other was absent. All 58 `mwh` were within 0.00001 of a separate calculation, and no output passed its energy.
A store that changed hands, and was declared, kept its energy.

## Not tried

Stores under the rig's load, or with liars. `adder_cost` and awards, but for one drill of four intervals. Five replicas, thin lines, wrong clocks, and any grid large enough to strain the forecast or the packed frames.
