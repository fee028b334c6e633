# The promises, after the last fixes

**No record of `68d00bf6` broke a promise.** The checker wrote none of the code. Two runs failed [a check of the drill itself](#what-failed), and nothing was played again.
Each kind of run had two to six cores of its own. The drills kept theirs full, and the load reached 220 on 32 cores, so the times show nothing.

| `check/run`, whose drills had `--strict` and the judge | result |
| --- | --- |
| `--seeds 300001-300004 --whole-market --hostile` | All held. |
| `--seeds 300005-300008 --whole-market --thin` | All held. |
| `--seeds 300009-300012` | Three held, and 300011 failed. |
| `--seeds 300013-300014 --whole-market --thin --hostile` | One held, and 300014 failed. |
| `--drilled`: 400 regions and 9,000 buses of `synth --seed 300400`, with the whole market, three liars and eight other faults | It held. All 7 intervals were saved, and each liar was named in its round. |
| `--hazards power-cuts racing-inputs empty-disks old-region-file wrong-clocks all-replicas-old-and-unheard --seed 300101` | All held. |
| `--hazards old-disks lost-outage all-replicas-old --seed 300102` | All held. |

The 13 seeds that ran to their end had 104 intervals and 196 faults, with 3 and 5 replicas and both methods. Three intervals were refused: one had no quorum, one had no majority, and one was infeasible.

| other checks, with seeds from 960001 and 300201 | result |
| --- | --- |
| [The outside harness](promises-after-speed.md#the-outside-harness), under load: all eight `amend-*`, `storm-ties`, `suspend`, `takeovers`, `wipe-all`, `chaos-aimed`, `bad-disks`, `backups` | All 15 held. |
| Absent regions, held to the judge and to `held/strict`: three pools of 40 regions, and one of 400 | All 42 intervals were saved, and passed. |
| 10,000 small intervals against exact arithmetic | No price was wrong, and no output over 2 W out. |
| A thief of retired keys, in 1,000 simulated pools; the tests of close calls | All passed. |

## What failed

Both failed `drill_is_faithful`.

- **300011 is beyond the assumptions.** Nine agents of 24 signed twice. All nine were named, which left no quorum, and the replicas' notice was read after 47 s of 55.
  No refusal could follow, so the drill gave up, [as in 200019](promises-new-market.md). The other checks never saw that record. `workloads.py` still draws such scenarios, which cannot end.
- **In 300014 a fault began in round 2, and not in round 1** as its scenario asked. The cause was not traced. All eight intervals were saved, and every other check held.

## Not checked

- Speed (P18, P77, and the times of P16), 400 regions in 150 rounds, over 10,000 buses, separate machines, a soak, and drills with `--clock`.
- The hazards `crowds` (P67) and `all-replicas-old-and-long-unheard`, and the harness's other scenarios, such as `rebuild` (P25).
- Upgrades (P62, P78), `--doctored`, and the rows that only tests show. Those were left to CI.
- The README's known issues. No workload was built to reach one, and none had a lying majority of replicas.

## Promises that the list lacks

The README, SECURITY.md and the rewritten manual were read again, but for `formats.md`, the glossary and the two APIs. Every test that those pages name exists. These promises have no row in [the list](../../docs/promises.md):

| promise | from | checked here by |
| --- | --- | --- |
| Awards keep their rooms, meet each requirement but for a listed shortfall, and earn the sum of their requirements' prices. | model | `reserves_add_up`, the judge |
| The regions take just what the islands lose, and a link carries what its ends' prices ask. | model | `losses_add_up`, the judge |
| Every rating holds after each named contingency, and a unit that may be lost has its own price. | model | the judge |
| An absent region keeps its awards, obligations and losses. | model | `awards_and_losses_are_held` |
| No leader can make a region undispatched, or choose its starts. | protocol | nothing: no liar here tried |
| Replicas that all lie falsify an absent region's part unseen at most once in a million dispatches. | SECURITY | nothing |
| Unnamed, a leader can slow an interval by under 10 s, and an agent by about 20 (44 under ADMM). | SECURITY | `turns_end`, for the leader only |
| Strikes lapse a day after the last. | protocol | nothing |
| A start takes no input file from a backup, and one wrong file has none taken. | inputs | nothing |
| A full quota never drops an entry that was in force within the last day. | vault | nothing |
