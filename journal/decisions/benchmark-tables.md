# Two tables in place of twenty groups

The limits of speed and scale are all for the whole market, while most of `bench/run` timed grids without it. `speed` and `scale` replace `clean`, `thin-clean`, `huge`, `lie`, `kill`,
`straggler`, `cut`, `gone`, `uneven`, `large`, `secure`, `breakdown`, the old `scale`, the `market-` groups and `--explain`. With them went the rows for the bytes of absent regions among 4,000, and for the growth of an agent's round.

## Where we began

Seconds on 32 quiet cores, at 40 ms, with 400 agents, 9,000 buses and 8 intervals a grid. These answers were not judged.

| | `4f5ed9e8`, two grids | `83568fe4`, three |
| --- | --- | --- |
| outside a shortage | 1.09 to 1.68 | 0.95 to 1.76 |
| the largest shortages | 6.0 to 9.1 | 1.6 to 2.1 |
| cold | 3.8, 4.9 | 3.0 to 3.4 |
| processor time for an interval, the cold one included | 34, 36 | 18 to 20 |
| a replica, MB | 860 | 290 |

The limit of 5 s for processor time is half of 10 s, which was measured on nine cores. On 32 we never saw under 17. We have not traced the difference.

## Choices

- **Every fault in one drill.** A drill for each fault spends most of its time starting and in its cold interval. One script of 14 intervals gives a sample of each in 45 s.
  Its order turns from grid to grid, so faults meet the tight hour too, which is stricter than calm intervals alone.
- **Processor time is read from outside,** at each line that the drill prints. A new field in the report would have left older builds with another measure.
- **Large grids are judged by their KKT conditions.** The judge's table of outage factors is shared among the cores and kept for each network. Six intervals of 70,000 buses then take 65 s, and of 80,000 take 94.
  We tried it on two spoiled dispatches: every price raised by $0.50, and one by $0.10. It failed both, and passed the four beside them.
- **`--short`** keeps the sizes and cuts the samples. Its slowest is no slowest 1%. Five warm intervals of a synthetic grid were too few even for a median, since three were tight or switched, so it plays seven.
- **`--switchings` draws its random numbers last,** so a seed's grid and day are the same with it as without.
- **No model of loss in the proxy.** What a lost packet costs depends on TCP's timers, and an older build's drill could not play it. That row is printed without loss, and says so.

## Is the drill what is measured?

Over 3.2 rounds the steps on the wire took 331 ms, where the delays, with the largest jitter, add up to about 320. So the proxy lags by about 3%. The drill takes 1.8 s of processor time for an interval, a tenth of the pool's.
In a profile with 100 agents, a third of that was system calls, 15% the scheduler and 6% the tap. Nothing stood out, and we cut nothing. Reading takes 15 to 23 ms, which is the product's own client.

One cost is the drill's: it opens an interval once the last has been read, while agents are still verifying that one. The step `notice` shows it. A pool on a clock never waits so.
We left it, since workloads are defined to run back to back, and waiting would ease every fault test.
