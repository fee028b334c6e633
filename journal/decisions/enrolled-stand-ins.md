# Enrolled stand-ins, and stand-ins that do not lapse

A tie to [a region with nothing to be held at](undispatched.md) counted as open, so the dispatch was [for another grid](../bugs/network/ties-of-an-undispatched-region.md).
The replicas need the region's network before its agent has ever run. No other agent may learn it, and the founding commands must stay as they are.

## How the network reaches the replicas

| option | why not, or why |
| --- | --- |
| Refuse such intervals. | Any late founder or newcomer could stop the pool. |
| Put it in the roster. | `pool.json` is public, so everyone would see every region's lines and loads. |
| Put only its equivalent there. | The region's own lines would have no limits, and the injections at a boundary can be single loads. |
| Have the member encrypt it. | A founder enrols before it knows any replica's key. |
| **The enrolment's file has it, and the clerk encrypts its key for the replicas.** | The clerk sees it. With one file from each founder and no reply, whoever assembles must: it could name a replica of its own. |

The last was chosen. The member signs the cipher text, so the clerk can withhold it and cannot forge it. `confirm` and `consent` refuse a roster that lacks one.
An auditor is shown the key only for the first dispatch that rests on it. That dispatch names the stand-in by its digest, and it is then stored, fetched and audited like a signed one.
The standard library's HPKE draws its own randomness, which would keep the simulator from replaying a seed. So `envelope` puts the same primitives together.

A member that enrols again does know the replicas' keys, so we had it [wrap the key itself](../reviews/twenty-five/member-wraps-its-key.patch). Its clerk could then read nothing, and so could check nothing.
`propose` drafted a roster whose map had an interface on the wrong branches, which it declines today (`recut.txtar`). By reading, it would also take a limit that nobody keeps, or a stand-in that cannot be held.
That trades a leak that an operator can avoid for a wrong dispatch. The replicas would have to make those checks before anyone consents. Founders would gain nothing either way.

## What it says

A region's file has no outputs. So each piece of the region serves its own load, with every unit at one share of its capacity, and imports what it lacks.
Cutting that load to what the units can make would bound a liar's import. But the pool would then be short of a real load in silence.
The dispatch lists no generator for the region, since nobody has told those units to run, and nothing may ramp from a guess.

Equal shares can overload lines, and then [give way](cuts.md). We also built [moving the outputs](enrolled-stand-ins-relief.patch) until the region's own lines keep 90% of their ratings.
Each of 120 regions was undispatched in turn, on Westmark, GOC 2000 and its congested form. The moves gained too little, since the region cannot know the flows on its ties:

| outputs | dispatches with an overload | the largest, in all |
| --- | --- | --- |
| **equal shares** | 14 | 278 MW |
| moved | 11 | 552 MW |

## Amendments

Format 3 let a stand-in lapse at most changes. Format 4 takes it apart, fits it to the roster, and freezes it again. Each auditor repeats that, to the same bits.
The set points go only if a bus, a unit or a link has gone or moved, or the outside's model has changed. The enrolment that says so has a newer stand-in.

A stand-in that was signed without contingencies has no emergency ratings and no capacities. We take those from the enrolled one.
To sign them in every interval would keep them fresh, but would show the replicas each bus's live capacity in every pool.

## Drills

A workload's `"undispatched": true` means open ties, and the judge checks that. So a drill enrols no stand-ins, which under format 4 declares the ties open. The judge needs no patch.
The rig founds real pools, and needs `check/patches/outside-stand-ins.patch`. With it, `amend-regions` passed on 13 regions with N-1, and all 18 dispatches were judged. The simulator enrols stand-ins.

## Costs

| | before | after |
| --- | --- | --- |
| `pool.json`, 2,000 buses in 40 regions | 137 kB | 317 kB |
| the same, 10,000 buses in 400 | 921 kB | 1,865 kB |
| `pool init` of that | 1.3 s | 1.8 s |

- A region's `enrolment.json` is not public. A thief of a replica's key can read the stand-ins that were enrolled for it, even after a rotation.
- A region that could not be held, or founders that resonate together, are refused by `assemble` or `propose`.
- A rerun of a dispatch that rests on an enrolled stand-in needs its key.
- A liar can enrol [a stand-in that cannot be used](../bugs/network/unusable-enrolled-stand-in.md).
