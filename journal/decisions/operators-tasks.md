# An operator's seven tasks, timed

Each task was done by the manual, on real processes, to find the worst gaps. The small pool is RTS-GMLC in 3 regions. The large one is ACTIVSg70k in 40 regions with N-1,
and its figures for one region are for the largest, of 15,204 buses, unless marked ‡.

Each figure is one run, in seconds, with the processor time of the command and the whole pool in brackets. All shared three cores of a machine whose load went from 6 to 190,
so the brackets are the firmer. The console's are from asking Chromium for a page until it shows the data. A dash means that there is no such way.

| task | buses | command | API | console |
| --- | --- | --- | --- | --- |
| reading a case, by `pool init` | 73 | 0.15 (0.11) | – | – |
| | 70,000 | 2.5 (3.0); [as RAW](peoples-files.md#time), 1.4 to load | – | – |
| an agent takes a `loads.csv` with decimal commas | 73 | 1.0 (0.05) | – | not timed |
| | 70,000 | 1.5 (1.2), for 365,000 rows | – | not timed |
| inputs for a time | 73 | – | 0.05 (0.03) | – |
| | 70,000 | – | 0.10 (0.05), for every load | – |
| an amendment for a time: `propose`, a `consent`, `amend` | 73 | 0.04, 0.08, 0.10 (0.2 in all) | only through `amend` | – |
| | 70,000 | 1.0, 1.1, 1.1 (4.9 in all) | likewise | – |
| a move after a crash: `standby`, `takeover --exit`, a start until ready | 73 | 0.03, 0.10, 0.06 (0.2 in all) | – | – |
| | 70,000 | 0.28, 1.2, 0.85 (3.3 in all) | – | – |
| the pool's statement for 31 days | 73 | 10 (22) | 0.6 (0.6) | |
| | 9,000 | 20 (45) | 5.0 (6.0) | |
| for 2 days | 70,000 | 8.3 (21) | 3.5 (4.0) | |
| a region's for 31 days | 73 | 6.3 (14) | 0.6 (0.7) | 13 (14) † |
| | 9,000 | 9.2 (21) | 5.5 (6.8) | 20 (23) † |
| for 2 days | 70,000 | 8.0 (14) | 2.7 (3.2) ‡ | 5.9 (6.8) † ‡ |
| the same from its agent, for 63 intervals | 73 | 0.28 (0.47) | 0.27 (0.27) | – |
| for 3 intervals | 70,000 | 1.4 (2.2) | 0.41 (0.75) | – |
| a dispute's export | 73 | 0.02 (0.03) | 0.04 (0.01) | – |
| | 70,000 | 0.52 (0.65) | 0.07 (0.04) | – |
| `verify` | 73 | 0.02 (0.03) | – | – |
| | 70,000 | 0.47 (0.6); all 40 exports, 1.2 (1.4) | – | – |
| a rerun; one with a correction | 73 | 0.07 (0.13); 0.12 (0.23) | – | – |
| | 70,000 | 16 (34); 29 (65) | – | – |
| a price's split | 73 | – | 0.01 | 0.5 |
| | 70,000 | – | 0.9 (1.1), and then 0.03 | 1.2 |
| an offer over the cap; a warning of telemetry | 73 | – | 0.04; 0.04 | 0.5 for the warning |
| | 70,000 | – | 0.08; 0.06 | 0.9 |

† No page has a statement. This is the verified `/v1/statement` at the console's address.

Statements of days are of ledgers from `bench/history`, which have no exchanges or bids. That tool's ledger is rejected by a pool with contingencies.
**Not run:** a month at 70,000 buses, which at this rate takes two minutes, and a month from an agent at any size.

## The worst gap: a statement from the agent

Only this one has each bus's load, so it is the one that an operator wants. We first took 5 ms a bid on trust, from [a smaller trial](statements.md#reading).
But for each interval the agent opened every write behind its vault's map, and decoded every plan in it. With a day's files that took 16 ms, one interval at a time.

This is a real day of `synth --market`, for a region of 256 buses in a pool of 900. At 9,000 buses the mean region has 225.

| | 288 intervals | the pool's processor time | so 31 days |
| --- | --- | --- | --- |
| before | 4.4 to 4.5 | 4.6 to 4.7 | 140 |
| remembering the writes that it has opened, up to 32 MiB | 2.8 | 2.8 | 87 |
| and decoding only the lists that the bid needs | 1.6, and 1.3 when repeated | 1.3 and 0.9 | 50 |

The statement is the same to the byte. The second change was not timed alone: in the profile it had 36%, and the first 38%.
We did not build a map from the last one and the writes since. That would be quicker, but a second way to read the vault, which must know when it was begun anew.

What is left is mostly JSON: each bid comes twice in its answer, and its text is parsed and written again to check its spelling.
At 15,204 buses each further interval took about 0.1 s before these changes, and a month would be a quarter of an hour.

## Smaller gaps

- **A rerun at 70,000 buses was silent for up to 29 s,** and ignored `--verbose`. It now shows its rounds as `solve` does. Over HTTP a statement still shows no progress.
- **With losses, a bus's page said that the grid was in pieces,** beside a part of $148. Energy is then a mean by the losses' shares, while shift factors count from the loads, and `island` takes the difference.
  The page now calls that the congestion at the loads. To count from the shares would remove the part, but no stand-in has them.

## The whole market at once

The small pool ran with five reserve products, losses, a link, N-1 and six named contingencies, three of which lose a unit. Ratings were cut until some of those bound. Over 30 intervals:

| check | result |
| --- | --- |
| each region's lines, and all ties and exchanges | 0.000 MWh and $0.00 |
| the regions' `reserve` lines | $0.01 |
| an agent's lines against the pool's, but for loads | the same |
| each `unit` and `award` line, against sums made apart from the exported tables | within half a cent |
| reruns with the saved figures | 30 of 30 |
| the parts of all 2,190 prices | at most $0.000004 unexplained |

All ten of the pilot's small cases are right, once the two that switch a unit on or off have a `status` column.
