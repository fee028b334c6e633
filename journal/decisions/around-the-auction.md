# A large pool's interval, apart from the auction

## The problem

At 70,000 buses the auction and the round trips were under half of a warm interval. The rest was dozens of steps of 10 to 300 ms, most on one core, and many
repeating what the last round or interval had done. A replica also passed 2 GB.

Each process of a drill was traced, with timed samples of its stacks, and those were cut at the drill's steps.

## Each change by itself

Milliseconds of processor time in a calm interval, at the leader unless a row says otherwise. They are means of three intervals on five busy cores, where repeats
differ by a fifth. The grid is ACTIVSg70k. With 40 regions, one has 15,052 buses. The floors are our arithmetic.

| step | change | regions | before | after | floor |
| --- | --- | --- | --- | --- | --- |
| decoding the opening reports | A process factors a mesh once, and keeps the transfers of its last lines. The solve with fine parts is in assembly. | 40 | 570 | 130 | 20, to write 100 MB |
| their bounds | What a mesh stands for is validated, but not walked by reflection too. | 40 | 32 | under 10 | 1 |
| all audits | A line is held only to the regions that its bound does not rule out. A priced line, too, passes over the outages that the bound does. | 40 | 470 | 135 | 25 |
| one screening, after the first of an interval | Sightings: see below. | 400 | 105 | 45 | 20 |
| its pairs worked out, in thousands | the same | 400 | 1,300 | 90 | 3 |
| listing pairs, on the solver's own core | They are described side by side, and sorted by small keys. | 400 | 52 | 16 | 2 |
| hashing the lists of outages | No garbage but the hash's state. | 400 | 70 | 40 | 10 |
| a witness's two checks, on the solver's own core | Pairs are vouched for beside the exact checks. | 400 | 170 | 133 | 45, its take-back |
| the search for a close call | It runs beside the audits. It is now the longer of the two. | 400 | 50 | 50 | |
| the large agent's seal | The audit's change, and the mesh that is factored already. | 40 | 212 | 72 | 15 |
| its two answers, on its own core | Its lines' flows, its checks and its screening use several cores. | 40 | 232 | 170 | 30 |

**Sightings.** We expected a screening's time to go on the full lines. Nine tenths went on lines that found nothing, in the same 325,000 looks at near regions every time.
Each look now leaves the most that it found, and a later screening adds the line's reach times the growth of the region's outages since. That leaves 3,600 looks,
and 50,000 in an interval's first screening. The costs of the three intervals that both programs played were the same to the cent. What is left is reading the lists.

**Memory.** A witness that waits for a slow leader tries the solve itself, and made a second skeleton, trails and patches for that: about 200 MB. It now shares those.
The near lists were half of a replica's 1.4 million objects, and now have no pointer in an entry. Neither was measured alone. A new network and its skeleton are factored side by side, which hides 50 ms.

## On 32 quiet cores

Real processes and 40 ms round trips, one run each, with answers not judged. It compares `a4ffbac6` with `3e16d4c2`. The auction, the barrier, the agents' surveys and the
node's loop changed between those too, so the gain is not all from this work. Each has five warm intervals, with a switching and a shortage.

| before → after | warm median (limit) | slowest (limit) | cold | a replica, MiB |
| --- | --- | --- | --- | --- |
| ACTIVSg70k in 400 regions | 2.28 (2.5); its first two 2.70 and 2.66 → 2.28 and 2.08 | 6.8 (10) | 13.2 → 8.7 | 1,281 |
| in 40, by seed 9147 | 3.39 → 3.28 (4) | 11.9 → 8.3 (12) | 12.4 → 10.4 | 1,711 → 1,547 |
| 80,000 synthetic buses, seed 9148 | 3.94 → **2.84** (2.5) | 11.8 → **6.5** (5) | 6.0 → 5.7 | 1,849 → 1,351 |

The synthetic grid misses two limits. Its median interval has four rounds: 0.4 s of round trips, and 1.8 s at the leader. Its slowest spends 5.1 s there.

## Wrong guesses

- **The large agent's answers gained less on 32 cores than on five.** In three calm intervals the pool waited 393, 325 and 381 ms for them before, and 439, 223 and 367 after.
  In the shortage it was 384 before and 640 after. We did not find why. The replicas now check the other reports on more cores at that very moment, on the same machine.
- We took a replica's audit of a large region for work that needed more cores. Most of it was needless.

## Not built

| option | why |
| --- | --- |
| Keeping a region's shift factors from one interval to the next | Its lines come in another order, so every row would be copied. With the transfers kept, working them out costs little more. |
| Near shares in single precision, as a filter | It would save about 75 MB, and need a second store for the exact ones. |
| Sending a switching's small change ahead, so that agents survey during the auction | The largest gap left: the pool waits 0.7 to 1.2 s for 400 surveys on one machine. But an agent would then work on a skeleton that nobody has certified. |
| Updating a factor after a switching | Its bits would depend on what came before: see [the skeleton](skeleton.md#a-switching). |

## What a liar might try

- A replica sends a region's mesh with other lines. That replaces the transfers that are kept, so the next report costs what it used to. Each decoded mesh has its own table and lock.
- The last transfers of a mesh stay for as long as its wiring does. They were charged to one report.
- Absurd flows make a region's count of growth vast. Sightings then spare nothing there until the next switching. The count is rounded up, so none is ever trusted wrongly.
- A close call now fails a draft in its audit. A witness may by then have sent the agents their copies, if the leader has signed that very dispatch, but it signs nothing.
