# The promises, with the whole new market

**No input or dispatch was lost, and no interval had two outcomes. One answer is wrong:** [losses beside a tie that only its far end has opened](../bugs/market/open-tie-counts-in-losses.md).
The runs had 8 cores of a machine whose load was 35 to 187 on 32, so their times show nothing.

| commit | `check/run` | result |
| --- | --- | --- |
| ee825e77 | as CI runs it | Passed. |
| a55ba459 | `--doctored`, with a fourth record and 19 more forgeries | All were caught. |
| a55ba459 | `--hazards old-region-file --seed 201` | Passed. It was not tried on a program that has that bug. |
| a55ba459 | `--seeds 200001-200012 --whole-market` | 7 passed. |
| b1bee2ef | `--seeds 200016-200021 --whole-market --hostile --strict` | 1 passed. |

Those seeds had 136 intervals and 245 faults, with 3 and 5 replicas and both methods.

| seeds | what failed | cause |
| --- | --- | --- |
| 200011, 200016 to 200018, 200020 | Losses, flows and prices, while a region was undispatched. | The bug above. It was traced in 200011. |
| 200011, 200020 | The judge takes no link with an undispatched end. | The dispatch lists it as out, at 0 MW, since its other end seals that. [Since cured](../bugs/market/link-out-at-its-far-end.md). |
| 200002, 200004, 200009, 200010, 200017 | A dark bus is marked `held`. | [A bug, since cured](../bugs/reading/held-bus-not-marked-dead.md). |
| 200002 | A count of skipped contingencies. | The checker posed an exchange that gave way as a load, so an idle bus was busy. Mended. |
| 200017 | `inputs_are_used` could not finish. | The checker expected a commitment in a held impostor's part. Mended. |
| 200016 | Region 9 was absent before its lie was due. | The drill's impostor spoke for it from the opening, and the replicas took no answer to round 1 from it. That was [the drill's fault](doubts-settled.md). |
| 200019 | Six agents of 13 were faulty, which is beyond the assumptions. | The replicas' notice was read. No refusal could follow it without a quorum, so the drill gave up. |

Nobody else has read those two changes to the checker, in `money.dispatched` and `inputs_are_used`.

## What is new, and what is still not checked

The check now holds reserves, losses, links, named contingencies and lost units to the judge, to the seal, to the dispatch before and to a calm solve.
It does not play them under hard limits, or switch a unit or a link off. It plays no colluders, and never excuses an absence by a strike, so only the simulator shows that strikes work.
A lull occurs in its restarts, but a record has no fields of that message, and the drill sends the same inputs again. So only tests show that a lull is true.

## Changed tests

These were read, and not run.

- [Large regions](changed-tests-large-regions.md): as strict as before. A region that switches, swells a brief and then is *down* has no test, though one that declines has.
- [The skeleton](changed-tests-skeleton.md): the tests are as strict as before, with two reservations. No test of its own now says that a small survey is repeated.
  The withheld skeleton is a tenth smaller, so that test's passing does not by itself show a cure. The four excused shortcuts were not checked.
- **`bench/run crowd` is looser.** With twice the deadline, its pool no longer hurries at 20 s. Its times do not compare with those at 60 s.
