# Each region pledges to bound its own share of every loop

## The problem

[No limit is let go of](no-limit-let-go.md), so a region that tunes a loop can stop the pool. A bound on compensation prevents that.
But agents must not learn each other's networks, daily changes must need no amendment, and a real grid beyond the bound must still run.

## The options

| option | verdict |
| --- | --- |
| Enrol every network in the clear, and test the whole pool. | Reasoned. It is exact, but shows everyone every line. |
| Have the replicas test the whole pool whenever a network changes. | Reasoned. They lack the reactances of open lines, so a tuner could use up the margin that a neighbour needs to close one. |
| Each region tests its own lines alone. | [Tried before](take-back.md). It refused 21 of 49 cuts. |
| **Each region tests its lines with half of each tie, and one end answers for a compensated tie.** | Built. |

The test is one factorisation, whose negative pivots are counted. The replicas repeat it on each new network, equivalent and disclosure, so a pledge is not taken on trust.
Others learn only that it holds, and which ties it covers.

We cut PGLib's 19 grids that have a negative reactance. `case240_pserc` is beyond the bound as a whole. Of the other 18:

| regions | 1 | 4 | 10 | 40 | 100 | 400 |
| --- | --- | --- | --- | --- | --- | --- |
| cuts | 18 | 18 | 18 | 17 | 17 | 15 |
| that need the members' consent | 0 | 0 | 1 | 2 | 4 | 4 |

That survey tried each compensated tie by itself, so the true counts may be a little higher.

## What it leaves

- Where the members consent, any region on such a loop can tune it. So it is in a pool from format 3, until its regions with capacitors have enrolled again.
- The bound is on each loop, and loops inside loops multiply. In a trial of up to nine, no stand-in that kept the bound stopped the pool. That is no proof.
- A stand-in that is refitted after an amendment mixes signed lines with enrolled ones. Each kept a pledge, but the mixture is not tested.

## The cost

A region that has pledged cannot strengthen a capacitor, or shorten its line, past the bound without an amendment.
