# An attack on four cures, and on the changes for speed

The reader wrote none of the code. The runs are of `ee825e77`. Most were on a busy machine, so they show answers and not times.

## Found

| finding | test | now |
| --- | --- | --- |
| A region with a series capacitor had all 20 listed outages of a plain neighbour conceded, and was not left out. | `TestOneRegionCannotLeaveManyOfAPlainNeighboursOutagesUnchecked` | [Open](../bugs/network/many-outages-conceded.md). |
| One holder could enrol 500 MW more at a gateway, and cancel it at a bus that its stand-in lacks. Consenters found a sum of 0. By our reading, the pool would then serve that load while the holder was undispatched. | `TestNobodyConsentsToGatewaysThatOneHolderHasChangedAlone` | Gateways change only if the holder's partners enrol too. A first enrolment, or a joint one, can still lie so. That does no more than to bid the load and then be held. |
| An abridged report could drop its mesh, and so have all its factors written out. 75 bytes became 27 MB before any bound on size was checked. | `TestAnAbridgedReportCannotDropItsMesh` | It is refused at once. |

## Tried, and held

| run | result |
| --- | --- |
| `exact/rational.py`, seeds 816130000 to 816132499 | Of 10,000 intervals, none had a price that was wrong, off the rule or a needless penalty. The worst was $0.000011/MWh out. |
| `goc2000-40-absent` | The judge and `held/strict` passed. |
| `held/absences` at 40 agents, `stormy` 81601 and `long` 81602; at 400, `stormy` 81603 | Both passed each, with six dispatches that had absences. The generator gave one branch twice in an interval at 40, which `drill` refuses, so we kept the last row. |
| `goc2000-40-market` in four regions, with two replicas and one agent on emulated arm64 | All 12 intervals were saved with every region, and passed `strict --all`. Three were rerun from their exports on both processors, to the saved figures. |
| 30,000 small random meshes, with cancelling and vast weights | None caused a panic. The 18,564 reports that decoded had the same bits on amd64 and arm64. |
| `goc10000-400-market` solved on one core, twice with each of 1 and 8 threads | The dispatches had the same bytes. It took 6.3 and 6.9 s against 6.9 and 7.5, so `Share`'s spinning costs little even there. |
| `goc2000-40-full`, with one end of a link absent and then both | The present end derated the link from 150 MW to 10 and restored it. It stayed at 10, and ramped from there once both were back. |

- **Four of the rational intervals had outputs 2.1 to 3.8 W out,** where that script allows 2. Those are seeds 816130256 and 816130778. The watts move among equal offers, so the cost is the same. The program before `1556039a` gives the same figures.
- **The judge failed two of the last run's ten intervals,** in which our workload broke its rules by changing an absent region's limits. One was that derating, which the pool followed as the model says. The other passed once the judge was given the interface limit that the absent region had last signed.
- **No promise that we found needs equal bits from the auction.** Parties sign the leader's figures, and check them within tolerances. A rerun allows 0.001 MW and $0.001/MWh.

## Only read

We found no way to a wrong figure in these, and wrote no attack on them: the proof of the least curtailment, the take-back's `Untilted` flag, abridged briefs, audits from angles, sheets that are validated once,
screening once and ahead, bids that are put off, and the larger budget, which the meter still bounds. We did not read the simplex, or the take-back's sparse equations.

Three doubts were [settled later](doubts-settled.md).

- An abridged report that keeps its mesh is still worked out before its memory is checked. Only `maxPlacedFactors` bounds those factors, at 268 MB.
- A rerun starts cold, so it may not stall where the pool did. It might then differ from a dispatch that excused a region, and P84 excepts only `unguarded`.
- A large region's monitored lines count towards the auction's budget, so it can raise that by some seconds.
