# The cold interval of the worst day

## The problem

On seed 926417 [the row `worst`](hard-days.md#why-the-cold-interval-was-refused) had its cold interval refused, after a central solve with nobody lying. That was R41.

    hard.py 70k+giant=22+regions=40+breakers=10+named=30000+lost-units=3000+ramps=1+reserves=5+losses=30+storm=30+thin=10 W --seed 926417 --intervals 4
    tieline drill W --out R --trace

We measured each part of each brief in `internal/lab/scale`. The forty took 86 MB. The largest took 10.7, for a region of 1,800 lines beside the huge one, which has 355 ports.

| of the huge region, it was shown | of | MB |
| --- | --- | --- |
| 2,247 single outages | 14,860 | 3.7 |
| 996 named contingencies that lose branches | 4,211 | 4.3 |
| 827 that lose units | 838 | 1.7 |

One tie with 31 MW of room asked for all that. It carries 0.83 of a transfer between the worst two ports, so every outage over 38 MW was feared, wherever it came out. Its second worst branch feared only those over 170.
The same reader's calm copy took 2.7 MB, since a result has no room to name so many lines. So the bound slowed every interval.

**The silence.** The leader's loop posted and encoded those copies in one step, which took 0.96 s in our trace, and its heartbeat came after it. A second is silence.

**The floor** is the outages that nearly fill some branch, which we did not count. In the interval itself it is a calm copy, since terms follow from the enrolments.

## The changes

| change | what it gains by itself, on that seed |
| --- | --- |
| **A wide region's lists say how much of each entry comes out towards each neighbour:** [sides.go](../../internal/power/contingency/sides.go). An entry that this rules out travels as 45 bytes. | With regions of 128 ports or more, the cold briefs fall from 86 MB to 29, and the largest from 10.7 to 2.75. The largest calm copy falls from 2.7 MB to 0.55. |
| The same from 32 ports | With 48, the cold briefs take 19 MB, and the huge region's own 1.2 in place of 1.95. Calm briefs take 3.5 MB either way. |
| **A replica previews the first briefs,** at the flows that the stand-ins would cause: [screen_previews.go](../../internal/power/contingency/screen_previews.go). | The last copy's time on its line falls from 3.1 s to 0.8, with the row above. See [the timing](#timed). |
| **A replica in a long step says that it is busy,** from beside its loop: [replica_busy.go](../../internal/node/replica_busy.go). | No drill has needed it since the copies shrank. It is for the next large message. |
| A pool that is short of time judges a central solve by its longest solve, and not its last. | On overloaded cores a leader asked for the data at 35 s, for a solve that never ended. We take that to be why, though that drill had no trace. |

**A new leader** needed no change of its own. A result names what its agent holds, whoever sent that, and a second leader's copy for the huge region took 0.54 MB where the first's took 2.1.
It sent everything again only because the first copies had not arrived, and could not all have been named. A preview arrives long before, whoever leads.

### Why no pair is let go

The region works out its own entries' sides, to the bit, and they are in its list's hash. So they are as true as its grades. The reader checks every folded entry against its own shares.
It does so for its 128 most threatened branches, and holds the others to the old bound, so no brief can make it find the shares of all.
A contingency that splits a knot has no sides, and nor has one that no bound rules out.

`TestAReaderTakesNoFoldedEntryThatOverloadsIt` folds, one at a time, the entries that brute force finds to overload a branch. `TestNoSidesHideANamedPairWhateverAReplicaHasKept` gives every region of a switching lattice sides.

### What a liar gets

- **Busy** counts as a status which says that its sender is at work, and a liar could always send that. The share's clock runs on. A replica that waits for its disk does not say it.
- **A false first preview** displaces the true one, and the copy then comes whole. A reader holds one, of 8 MiB at most, and drops it at its first brief.
- **A region and the replicas together** can state small sides, as they can a low grade.

## Timed

The machine had 32 quiet AMD EPYC cores. "Before" is `e47bfc07`, which has sides from 128 ports. "After" has them from 32, and first previews. Each is one traced run, in turn, and none was judged. Only the first seed had been used.

| | seconds: cold; calm; hard | cold copies, MB: all; largest | previews, MB | the last cold copy, s |
| --- | --- | --- | --- | --- |
| `worst`, 926417, before | 28.8; 8.4, 8.3; 13.4 | 32; 2.8 | 3 | 3.1 |
| after | 24.6; 8.1, 7.7; 12.5 | 9.4; 0.9 | 33 | 0.8 |
| `worst`, 614087, before | 15.5 | 27; 1.6 | 0 | 2.3 |
| after | 13.8 | 5.9; 0.3 | 17 | 0.5 |
| `forty`, 173529, before | 7.6; 1.41, 1.43; 2.50 | 9.5; 0.5 | 2 | 0.7 |
| after | 7.0; 1.58, 1.50; 2.60 | 2.6; 0.1 | 6 | 0.1 |

**Calm intervals of `forty` lost about 0.1 s.** Their copies are 12% larger, since a folded entry has a hash and a held one only its flows, and the dispatch took 0.1 s longer.
The replicas then sorted every threatened branch, and now keep only the worst 128 as they go. That was not timed again.

A drill opens as soon as the replicas have studied, so most previews cross the lines during its first rounds. A real pool has minutes.

### The cold interval, on five seeds

With every change, at `1b7a2b0f` or `a182dbfe`, whose programs are the same, on a quiet machine of that kind. Only the first seed had been used. No answer was judged.

| seed | 926417 | 926417 | 738251 | 209463 | 457902 | 861134 |
| --- | --- | --- | --- | --- | --- | --- |
| saved in, s | 28.1 | 24.1 | 18.8 | 19.2 | 20.2 | 13.8 |

None had a central solve, a change of leader or an absent region, so R41 is closed. Three of the six miss the target of 20 s.

## What lost

| option | why |
| --- | --- |
| Previews for half of each branch's room | Built. They took 52 MB in place of 33, and the largest 8.0, to spare the copies 1.5 MB. |
| A list for each side | Not built. Each list would have to be cut at a share of the room, and the hashing grows with the neighbours. |
| Sides with signs, or more of them | Not built. We guess at half of what is still shown, and every folded entry would be longer. |
| Stopping the share's clock while large copies travel | Not built. It would give a liar up to a patience more. |

## Wrong guesses

- That the docket was nearly all of the copy. Single outages were over a third.
- That only the huge region needed sides. Ordinary ones were half of what was left.

## What stands in the way

- **Seed 926417 takes eight rounds, and its solves 14 of its 25 s.** At a deadline of 60 s the rounds end at 33. On 16 overloaded cores, at under half the speed, that interval took 41 and 52 s, and was refused in three runs, one with a central solve.
  The one run with the last change was among those refused, and nobody disclosed anything in it.
  The default deadline of such a pool is three minutes.
- A calm interval of that seed takes 7.7 s: solves 3.2, agents 1.3, the dispatch 0.85, the last copy 0.6 and reports 0.5.
- The named contingencies are screened four times in it, at about 0.25 s each on 8 cores. The huge region's sweeps are half of each.
- A calm dispatch's copies are 6 MB, which is half a second of the leader's line. A third of that is folded entries, mostly their hashes.
