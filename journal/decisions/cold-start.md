# The cold start, and a switching's bytes

**The problem.** [The hard days](hard-days.md) took 16 s for the first interval at 70,000 buses, against a limit of 7.5. The skeleton was 195 of its 314 MB, and held up round 1 until 7.3 s.
With forty unequal regions that interval was refused. After each switching, those regions' lines then carried the skeleton and the briefs for 3 s.

**The floor.** Nothing that follows from the enrolments need cross a line in an interval. What is left is eleven rounds: 0.5 s of distance, 1.6 s of bytes and 1 s of mathematics.
A switching changes a region's links by one outer product, which is one figure for each boundary bus. But a digest needs every bit, and the new links are rounded too. So the floor is about a byte for each link, against nine.

## What was built

| change | where | by itself |
| --- | --- | --- |
| Before an opening, each replica expects of every region the stand-in at which it would be held. It takes the topologies from those, studies them, and sends the skeleton. | `replica/forecast.go` | Round 1 leaves at 0.3 s in place of 7.3. The interval has 108 MB in place of 314. |
| An agent studies a skeleton once a majority of the replicas have forecast it. | `agent/study.go` | The agents' part of the critical path falls from 0.35 s to 0.02 cold, and from 0.44 to 0.01 after a switching. |
| A survey gives an equivalent by its difference: a few columns, and each link's error in last places. | `model/difference.go` | Three switchings in a lattice of 1,600 buses take 26 kB of 122. |
| No round waits for such a survey. The leader sends it again just before the update, to an agent that has not yet said that it holds it. | `replica/library.go` | It takes away a wait of 0.15 to 0.45 s in `forty`, on a busy machine. It was not timed by itself. |
| While the rounds go on, the witnesses send each agent the new terms of the lines that its last brief showed. | `contingency/preview.go` | In `forty`, the leader's copies of a switched dispatch fall from 9.0 MB to 2.5. One agent's was 0.9 MB and took 0.86 s, and no copy now takes 0.08 s. |
| A mesh may take more work for each edge as it grows. | `model/placing.go` | `forty` on seed 731906 takes 10 rounds in place of 18 and a central solve. |

The first five were timed together, on top of `5cc44415`, against that commit. The machine had 32 quiet cores, the seed was 480213, and the programs took turns. No answer was judged there.

| seconds, three runs | before | after |
| --- | --- | --- |
| `switching`: cold | 16.85, 15.08, 14.98 | 7.70, 7.69, 7.76 |
| `switching`: its first switched interval | 5.72, 5.03, 4.96 | 4.87, 4.78, 4.77 |
| `brief`: cold | 3.84, 3.55, 3.48 | 2.19, 2.27, 2.24 |

**The work has moved, and has not gone.** Before its first opening `switching` now takes 4.7 to 5.3 s and 210 MB, `brief` 1 s and 43 MB, and `forty` 2 to 5 s and 27 MB.
So a whole run is no shorter, and takes 7% more processor time. A real pool has minutes to spare then. A drill waits for at most one, and prints what it took. It now enrols stand-ins, as a real pool does.

**What we got wrong.** A preview first stayed on its way after the dispatch had left. On a line of 1 Mbit/s it then halved the brief's speed, and three long tests left a region out. It is now withdrawn.
A drill also showed a change being built on a skeleton that the agent had let go, since its last status was of the interval before. Such a status no longer counts.

Drills of `brief` and `narrow` with all these changes pass the outside judge. On a busy machine `forty` on seed 731906 saves its first interval in 20 s, with no central solve.

## Why held stand-ins

One rule covers a founding, a new model, a restart, an empty disk and an upgrade, since the pool must already be able to hold any region in each of those. No enrolment or signed byte changes.
The forecast needs no word from an agent, so it cannot show an outage that is only planned.

| not built | why |
| --- | --- |
| A skeleton beside `pool.json`. | It serves only a founding, and shows every reader the equivalents, which an enrolment encrypts. |
| Agents describe their networks before the opening. | A liar could keep the replicas studying, and one silent agent would hold up all. It would serve a pool that has enrolled no stand-ins, which now gets its skeleton in the interval as before. |
| Differences of a brief's lines. | They would leave a quarter of the bytes on the critical path, and each replica would have to keep the old sheets. A preview leaves none, and needs no new check. |
| An agent studies whatever one replica sends. | That replica could choose a skeleton that takes long to factor. |

## Why there are still ten rounds

Six are ADMM rounds, which bring the prices near before any offer is shown. The other four find the offers behind the 1,180 limits that bind at 70,000 buses: 2,054 bids, then 7,180, 8,101 and 8,252.
Enrolled injections give flows but no prices, and it is offers that those rounds lack.

Rounds are for a cold start in one process, on seed 11. The offers are those that `bench/leak -intervals 3` guesses, of 2,097 that are never marginal at 10,000 buses.

| ADMM rounds | pairs are screened from | rounds: `switching`; `brief`; `narrow` | offers guessed: `brief`; `narrow` |
| --- | --- | --- | --- |
| **6** | **the fifth** | **10; 8; 9** | **166; 200** |
| 5 | the fifth | 9; 8; 8 | 185; 269 |
| 4 | | 8; 7; 7 | 268; 211 |
| 3 | | 7; 5; 6 | 281; 303 |
| 2 | | 6; 5; 5 | 303; 325 |
| 6 | the second | 10; 8; 9 | 166; 200 |
| 4 | the second | 8; 7; 7 | 268; 211 |

Every round that is saved shows more offers, so none was taken. At 70,000 buses all six ADMM rounds take 2.2 s.

**A wrong guess.** ADMM rounds price no pair, so we took them to be finding the wrong prices. With pairs from the second round they price over 900, and the leader takes two to four times as long. The bids still take four rounds.

**Another.** The refusal of `forty` was put down to slow rounds. Its largest region's mesh took 207 updates for each edge, and a report could hold one of 200.
Without the mesh, 269 offers filled the report, and the region could never add those that it needed. `internal/lab/scale` sets no limit on an answer, and so never showed it.

## What stands in the way

- The cold interval of `switching` has 2.9 s of solves, 0.8 s each of distance, reports and rounds between replicas, and 0.9 s for the first briefs. No preview goes before those, since no brief has come before.
- In `forty` the largest region's six ADMM reports take 2.6 s of its line.
- After a switching the leader's first solve takes 1.5 to 2.8 s at 70,000 buses. That is mathematics, and no longer bytes.
- A mesh still travels only if its buses times its boundary buses are at most 2²³. A region of 40,000 buses with over 209 of those would meet the same trouble.
- On a busy machine a witness may find the leader silent during the warm-up, as it could before during the surveys. The heartbeats had arrived, but waited up to 3 s for the loop while 400 agents started.
- A region does not yet study its own planned outage in the idle time, unless it has just started or has a new model.

## What a liar might try

- A replica: send false differences, each of which makes an agent hash a skeleton. It may send three in an interval. Forecast what no other does. Send a false preview first, so that the agent's brief comes whole.
- A replica or an agent: keep `preparing` set, which is only for people and drills.
- A region: enrol a file that it does not open with. That costs what a switching does.
