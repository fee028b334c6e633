# Replicas that all lie can choose among equal offers, in a region with a capacitor

**Mended since,** by [allowances that a capacitor cannot widen](../../decisions/capacitors-and-allowances.md). The rest of this entry is from before that.

**How it showed.** Two units of 4,000 MW at $35, in two regions, should have shared a load of 4,000 MW equally. One region had an idle loop that magnified 1,000 times.
Replicas that all lie made a central solve as if its unit were $0.000003/MWh cheaper. Every agent sealed it, and that unit ran at 4,000 MW. A loop of 100 times let them move 255 MW, and one of 10 times 25 MW.
With no capacitor they could move about 1 MW. No price moved by a cent, and the dispatch was still least-cost. An honest witness would turn it down.

This needs no tuned grid. Regions of the public PGLib grids that have a negative reactance measure up to twice what the loop of 10 times does.
The same rule shares out equal shortages, so we expect that such replicas could also choose who is shed. We have not staged that.

**Found by.** A tester, on real processes.

**Cause.** Equal offers are shared out by a tilt of $0.000002/MWh over each unit's range. A region holds each unit to its tilted offer within a two-thousandth of that.
That allowance is multiplied by the most that the region's capacitors magnify anywhere, for every unit alike.

**Fix.** Still open. We measured honest dispatches against two narrower allowances, on 9,155 grids that were drawn with capacitors which magnify up to ten million times.

| a unit's allowance is magnified by | grids in which an honest central solve would be turned down | the most of its allowance that one used |
| --- | --- | --- |
| the region's most, as today | 0 | 0.023 |
| nothing | **231** | 960 |
| how strongly its own bus follows the boundary's prices | **5** | 29, and 250 in a later survey |

Nothing follows a central solve, so each of those would cost an honest region its place, or the pool its interval. Neither was kept.
A least magnification of 100 times would give honest regions more room, but would leave liars all that they have in ordinary grids. And a unit on the loop itself would keep the wide allowance under any such rule.

**Test.** `TestReplicasThatAllLieCannotChooseAmongEqualOffersBesideACapacitor`, which is expected to fail.

**Cost.** None so far.
