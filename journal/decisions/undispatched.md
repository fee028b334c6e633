# A region with nothing to be held at

This is the rule of format 3. [Enrolled stand-ins](enrolled-stand-ins.md) take its place in format 4.

An absent region is held at its last saved outputs. One that had never been in a saved dispatch had none,
so every interval was refused until it answered. One party could thus stop the pool for good, by joining and
staying away, or by lying in its first result. Outage tests on real processes found the first. An audit's test
of a false stand-in found the second: its liar lies in interval 1, and once the lie was caught, nothing was saved.

## Options

| option | why not, or why |
| --- | --- |
| The amendment takes effect when the region first answers. | Not built. The roster would depend on a message's arrival, and it does nothing about a liar. |
| The enrolment includes a stand-in. | Not built. It would be the liar's own word, and would balance with no dispatch. |
| Drop the region from the round's lists. | Not built. Slices, Merkle paths and proofs all go by position in the roster. |
| **An empty stand-in:** no bus, no tie. | A tie that only one end lists was open already. So rounds, proofs and border checks stay as they are, and no format changes. |

In the optimiser, one condition changed: limits do not give way for an empty stand-in. On 169 awkward grids, half
solved centrally, it gave the same cost as a pool without the region (46), or a proof that a witness accepts
where that pool was infeasible too (123). Those grids are small and tight, but it shows the rule's limit: neighbours
that cannot do without the region still have no dispatch.

## Before the first dispatch

At first the pool waited for a founder that was merely silent, and went on without one that lied. So one party could
keep it from ever beginning, and only the witnesses could enforce the difference. Now a founder is treated like a region that has just joined.

That conflicts with the format of a drill's result, in which an absent region has last outputs. The outside judge fails
*every* saved dispatch that leaves out a region which none has covered, and passes a refusal while a fault is active.

| option | why not, or why |
| --- | --- |
| Wait for founders in interval 1 only, or for some number of intervals. | One party still has intervals refused, and the judge still fails a longer absence. |
| Never wait. | Operators whose ties are already closed would get a first dispatch that ignores them, with no way to say no. |
| **Never wait, unless the pool sets `begin_together`.** | It is a choice like `max_absent` 0. It needs no reason for the absence, so agents and readers can check it too. |

The drill sets it, unless the scenario says `"undispatched": true`. The workloads of `check/` all say so, and
the judge is given the grid with those regions' buses out of service, so such dispatches are judged in full.

## Naming the region that is missed

An interval that is infeasible while a region is absent is refused only when its time is up. The reason was kept by
the leader that had found it, and was lost if the turn changed at the end: seed 428 of `check/` named nobody. A replica now
keeps it for the whole interval. That was not enough for one that has just restarted, as the simulator showed.
So a refusal for lack of time also lists the regions that are left out or have not reported.

A refusal also names the region that has added most to the miss since the last saved dispatch. That needed a stand-in
from every region, so with a joiner present it fell back on the neediest, and in the simulator named an innocent city. A joiner
now counts as having had no flows.

## Amendments while a region is away

A stand-in has fixed injections. In the simulator, removing the only neighbour of an absent region left it an
island out of balance, and the interval was refused. So a stand-in lapses when an amendment takes away something
that it rests on, and so do those of the absent regions that are tied to it; without that second step the same test, with two
absent regions in a row, is refused too.

We did not let every new enrolment end a stand-in, since a region that adds a generator, or a tie for a newcomer,
would be disconnected for a blink. We also did not hold first and drop only if that is infeasible. That would
keep more regions connected, but agents cannot check a proof of infeasibility, so it would be the replicas' word.
The rule that we chose needs only the rosters, and errs towards dropping: a stand-in lapses even if the neighbour
that left had never been dispatched.

One wrong guess: we first ignored changes to a tie whose far end was not in the pool. But that region may join
under a later amendment, and would then describe the tie differently from the stand-in.

## The details, in format 3

An absent region is undispatched if:

- the last saved dispatch does not hold it, because there is none, or the region is new, or it was undispatched then too; or
- its stand-in has **lapsed**, because an amendment has taken away [something that it rests on](../../internal/protocol/dispatch/held.go). Its absent neighbours' stand-ins lapse with it.

A stand-in rests on its region's equipment, ties, neighbours, model of the outside networks, part of the map of interfaces, and units that may be lost.
It also rests on whether the pool has contingencies, the first unit that it may lose, which limits have penalty prices, and the interfaces in which no member had a branch.

Only the gateways of [an outside network](../../docs/model.md#neighbours-outside-the-pool) stay. Every party works out their stand-in from the roster, and it is audited like any other.

An amendment may move a generator or a link to another region. Its new agent then opens no interval until a replica has sent it the former owner's part of the dispatch in force, with the Merkle path that proves it.
If the new owner is absent, its auditors are shown those parts, and work out its starts themselves. So no leader can choose one.
