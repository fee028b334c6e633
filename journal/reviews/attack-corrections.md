# An attack on corrections

By someone who wrote none of them, on the day that they were built. It took [the manual](../../docs/corrections.md), the signed forms, and `--without`, which came meanwhile.

## What it found

| | how it was shown | now |
| --- | --- | --- |
| **A revision's rank was bound to nothing.** One that was signed with a pool's retired keys, and said that it was solved after interval 2⁴⁰, was kept, and no honest one could ever replace it. | a test of the shelf | Mended: the roster's version ranks first. |
| **Two lost disks of five hid a saved revision.** With its third holder down, the other four vouched for one another's empty lists. That took no liar. | a test of five keepers | Mended: a peer's word counts only if it is complete itself, or all are heard. |
| **An audit passed a region that withheld its unit with hindsight.** It kept its first commitment, and signed its true load and cost. Its price was $104.08, where $55.53 was due. | a whole pool, on the fake clock | Partly mended: see below. |
| **A revised statement gave wrong differences by bus,** and no warning, if the proposer had lost its true inputs. The first side was itemised, and the final one not. | real processes | Mended: it fails, and says what to do. If the first bid is gone, neither side is itemised. |
| **Holding a region moves every price.** On unchanged inputs `--without` took one from $48 to $4,427, and another from $2,450 to $65. In its first interval the region is settled on nothing. | whole pools | The manual says so. Only the consents guard against it. |
| With `begin_together`, a correction of the first dispatch without a region was taken, though no try could succeed. | a whole pool | Mended: it is refused at once. |
| An amendment does not end a draft that has its consents, if one replica lies. | reading | The manual says so. |

## Hindsight, and one export

A region's two runs have one bid and one start. So each unit could have gone to its first set point and awards, or, since its limits are convex, any part of the way.
`Bid.CheckRerun` sees that none would gain by that at the rerun's prices. It needs no other region's data, and not even the dispatch before.

It accused nobody in 216 reruns on six grids of 120 buses, in which the proposer's load was 0.3 to 1.7 times its first. They had stores, reserves, losses, links, named contingencies, lost units and held regions.

What is left is N5. The check cannot tell a unit that stops at its first set point, or beyond it, from one that has met a ramp limit. That would take the dispatch before.
Nor does it see a false line limit, or load that has moved between buses. Those would take the region's boundary values, of which a dispatch has only the digest. `solve` with every export shows all of them.

## What held

- **The same inputs give the same figures,** to 0.0001, in 144 reruns of those markets, before, during and after an absence. So they do after a new network model, and after a standby has taken over.
- **A region can be held** after a new model, new keys, an absence or a restart of each replica, and in a pool that allows no absence.
- **Ten real processes** with the whole market and an outlook took the manual's steps, with and without a held region. A repeated consent did not count. `verify`, `verify_revision.py`, `solve`, `backup` and `audit` agreed, and all twelve tables were exported.
- A revision's figures verify as no dispatch, in Go or Python. Thirteen bad proposals each got a clear error.
- The emptiest message of each kind, from a region that is not in a rerun's roster, did not end that rerun.

## What was only read

- No signature seems to fit another run, try, pool or roster. Consents are counted by region, so a standby adds none.
- The agents' audit of a held region in a rerun. No lying leader was played against it.
- The bounds on summonses, tries, lists and stand-ins. A region with a standby counts its twelve tries at each copy.
- An operator that joins under the number of one that has left counts as that one, in the consents of an old interval.
- A thief of every retired key, with one lying replica, can still plant a revision. It stands until the pool saves another.

Nothing was tried on an interval of format 4, with a restore of every replica, or on a large grid.
