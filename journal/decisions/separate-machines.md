# The hard days on separate machines

## The questions

On one machine the parties share 32 cores, and the row `site` has never had a quiet host there. So these need more machines:

1. Where does the time go when a site is lost, and while it is away, with real TCP on capped lines and eight cores for each replica?
2. Is every interval of `worst` saved within 30 s, with a site lost in its storm?
3. After the changes that the answers suggest, does the pool meet the seconds of issue 68?
4. Audits, cold copies and third rounds were then cut on one machine. Does that hold on real lines, and what is now first on each critical path?

The first two take 27 machines of 8 cores and a client for about twelve minutes. The others repeat the set-up of [the first table](time-at-full-size.md).

## The third run

**The bytes fell, but most of the seconds did not, and `worst` took 39 s from cold.** Three of issue 68's eleven limits are met.
The host was much busier than in the second run, so the two sets of seconds do not compare the programs. Their bytes do, but for `worst`, whose seed differs.

| seconds | second run | `8c976b59` | limit | withheld from the leader, % |
| --- | --- | --- | --- | --- |
| 9,000 buses, 400 agents: typical; slowest 1% | 1.12; 1.62 to 1.75 | **1.44**; **2.16 to 2.32** | 0.9; 1.4 | 58 |
| 70,000 in 400: warm; cold; site lost; away | 2.5; 7.1; 14.7; 7.0 | **3.8**; **9.8**; **15.9**; 5.3 | 2.2; 9; 14; 5.5 | 35; 59; 38; 32 |
| 70,000 in 40: the same | 3.3; 13.4; 14.7; 4.2 | **3.03**; 8.3; **21.4**; 4.7 | 3; 11; 15; 6 | 5; 4; 24; 5 |
| 150 rounds | 40.5 | **41.5** | 28 | not read |
| `worst`: cold; calm; site lost in the storm; away | 19.4; 6.3; 29.8; 24.0 | **38.7**; 9.2; 22.6; 16.2 | 30 | 4; 6; 15; 10 |
| `worst`, the seed 926417 that had been refused: cold; calm | | **30.9**; 9.3 | 30 | 2 |

| MB that the leader sent | second run | third |
| --- | --- | --- |
| 70,000 in 400: cold; site lost; away | 19; 74; 41 | 10; 61; 34 |
| 70,000 in 40: the same | 18; 58; 7.8 | 8.9; 31; 8.4 |
| `worst`: the same | 62; 172; 64 | 24; 60; 34 |

[The tables](separate-machines/third-run.md) have the limits, phases, tails and each machine's withheld share. Intervals take 1.5 to 2.8 times the hardware's limit, and one takes 4.0.

- **One slow machine now sets the time of a pool with a huge region.** In `worst`'s cold interval, the machine of that region had 72% withheld. Agents took 14 s of the critical path, against 1.7 in the second run.
  The honest leader used up its share waiting, and was deposed. Nothing repeats or spreads one region's work, since only its operator has the data.
- The same holds for the 21.4 s of the lost site at 70,000 in 40. Agents took 6.1 s, and the last to seal was on a machine with 67% withheld. Solves took 7.8 s, for fewer processor seconds than before.
- That region also sent 6 MB of heartbeats and vault writes in its cold interval, on 10 Mbit/s, beside 4 MB of reports. We did not find why.
- **With the audits cut, the leader's solves are the largest part of each lost site:** 6.5 to 8 s, against a floor of 2.5 to 5.4 for the same solves on eight cores.
- Twice a witness took a live leader for silent, and so gave it up by itself. That remains after the cure of a long step.

It took 41 machines and 113 core-hours. The method is as below, with these differences. The 9,000 buses ran out of time after 270 intervals, and their tables are of 3 to 40.
The 150 rounds had one timed interval. `worst` had the new seed 390571, without its 15 switchings inside lost regions.
Every interval was saved, with no central solve, and only a lost site's regions were absent. None had been judged when this was written.

## The second run

**Three of issue 68's eleven limits are met, and `worst` is saved within 30 s by only 0.2 s.** A lost site costs audits on the replicas' lines first, and the leader's solves second. Neither was cut by much between the two runs.

Seconds, at `72acdc3e`. Each cold, lost and away figure is one interval. Misses are in bold.

| | `e9d505af` | now | limit | withheld from the leader, % |
| --- | --- | --- | --- | --- |
| 9,000 buses, 400 agents: typical; slowest 1% of 300 | 1.22; 2.09 | **1.12**; **1.62 to 1.75** | 0.9; 1.4 | 10 |
| 70,000 in 400: warm; cold; site lost; away | 3.0; 17; 22; 11 | **2.5**; 7.1; **14.7**; **7.0** | 2.2; 9; 14; 5.5 | 4; 41; 0; 1 |
| 70,000 in 40: the same | 4.8; 20; 23; 10 | **3.3**; **13.4**; 14.7; 4.2 | 3; 11; 15; 6 | 9; 4; 36; 37 |
| 150 rounds | 38 | **40.4 and 40.6** | 28 | 13 |
| `worst`: cold; calm; site lost in the storm; away | cannot run | 19.4; 6.3; 29.8; 24.0 | 30 | 2; 2; 29; 48 |

"Warm" is the median of four intervals. Cold leaves out the warm-up before the first opening, which `e9d505af` did not have.
The agents' machines had 29 to 74% withheld at 9,000 buses, and 10 to 83% in the 150 rounds. So those two rows may say more of the host than of the program.
[The second run's tables](separate-machines/second-run.md) have the limits, phases, tails, bytes and each machine's withheld share.

### What the first run found

It played rows of `hard-days` at `6b98f595`, on seed 617001. [Its tables](separate-machines/first-run.md) are beside this.

| row | cold | calm | site lost | away |
| --- | --- | --- | --- | --- |
| `site`, losing the leader's | 7.8 | 2.1 | 14.8 | 6.5 |
| `forty-site`, the same | 10.7 | 2.3 | 12.4 | 15.8 |
| `worst`, losing site C | 23.3 | 5.9 | 26.0 | 20.5 |

- **The 15.8 s were a central solve with nobody lying.** [That is cured](../bugs/network/held-twins-that-differ.md).
- **The table's limit was too high.** Its mathematics counted the solves of a witness that solves beside the leader, and so up to twice the work. We saw it when an interval came to 1.1 times its limit.
  Every table here has the corrected count. Those of [the second timing](hard-days.md#a-second-timing) do not, so their ratios are too low.
- The leader sends nearly all the large copies while the witnesses' lines are idle. [Sharing them lost](huge-region.md).
- A cold start lost 1.25 s to lost packets, over 11 rounds. It now plays 6 or 7.

### What stands in the way

| case | time / limit | the largest parts of the critical path, s |
| --- | --- | --- |
| 9,000 buses | 2.2 | distance 0.38, lines to agents 0.22, lost packets 0.19. The median is 0.91 s in two rounds and 1.16 in three, and 219 of 300 intervals took three. |
| 70,000 in 400, site lost | 1.5 | solves 5.3, lines to agents 3.7, timers 2.2 |
| the same, away | 1.7 | lines to agents 3.3, solves 2.5 |
| 70,000 in 40, cold | 2.5 | agents 5.2, solves 4.1 |
| `worst`, calm | 2.1 | solves 2.3, dispatch and checks 1.0, agents 1.0 |
| `worst`, site lost | 1.7 | lines to agents 18.6, solves 6.9 |
| `worst`, away | 2.1 | solves 10.4, lines to agents 6.8 |

**Audits are the next thing to cut.** When `worst` lost its site they were 327 MB, and one agent took in 16 MB on a line of 10 Mbit/s. In the first run, on another seed, they were 180 MB and 8.
We do not know whether the seed or the program made that difference. The limit counts those bytes as needed, so its ratio flatters these cases.

## Method

The machines, sites, lines and losses are those of [the first table](time-at-full-size.md): virtual machines of 8 cores, 41 in the second run and 28 in the first, with packets of 1,500 bytes.
Traffic went through tunnels that use the machines' own cores, and processors may differ twofold. The runs took 45 and 101 core-hours.
Each pool was played by [`bench/machines/links`](../../bench/machines/README.md#a-traced-run) with `--trace`, and a deadline of 60 s.

| pool | workload | `--period` | `--rows` |
| --- | --- | --- | --- |
| 9,000 buses | `synth --market --regions 400 --intervals 301 --seed 7301`. The tables are of intervals 3 to 49. | 0 | `calm*300` |
| 70,000 in 400 | `activsg70k-400`, whose shortage begins in interval 6 | 60 | `calm*4,first-gone@1,calm` |
| 70,000 in 40 | the same, cut by `bench/regions -seed=7 -first=15200` | 60 | the same |
| 150 rounds | `goc10000-400-150rounds` without its faults. `pool init` was built to set `MinRounds` to 150. Its first interval, with the parties' start, took 46.4 s. | 0 | `calm*2` |
| `worst` | its dials, on the new seed 845213 | 60 | `calm*2,site-gone@2,calm` |

The first table had a deadline of 169 s at 70,000 buses, and cut its site after 4 s, not 1.

**Checks.** Every interval was saved, and only a lost site's regions were absent. `judge-large` passes all five intervals of `worst` in both runs. The other pools were not judged.
It failed the first run's last two until six switchings inside lost regions were taken out of its copy of the workload: no pool can know of those, and `WORKLOADS.md` has none. The second run's workload was played without its nine.
