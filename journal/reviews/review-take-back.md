# A second reading of the take-back and of twins

The reader had written neither. The tests are in `coordinator/takeback_review_test.go`. They use the real solver, witness and regions, but no processes.

## Found and mended

1. **One agent switched the take-back off for the whole pool, in silence.** Cuts had 24 passes, and after those nothing at all was taken back. An agent with 40 full lines in a row can give each unit on them no room, so that each cut
   brings on the next breach. It needs no figure of anyone else's, and the row may be an island. Another region then published 100.0000086 MW for 100.
   More passes only call for a longer row, and a fallback for each island does not stop a row that is fed. So if the passes fail, each region that still has a breach loses all its causes, but for the balance of an island that it shares, and the cuts go on.
   The same ends thousands of separate breaches, which a pass has no time for. `TestOneAgentCannotLeaveTheWattsInOthersLimitsByAChainOfJumps`
2. **One leader shaded each contingency overload by its relaxation,** past an honest witness. The witness compared a take-back's outputs and prices with its own, but not its overloads.
   That is up to 20 W on each, or four cents an hour of `penalty`. It now compares those too. `TestLeaderCannotShadeAnOverloadByWayOfATakeBack`

The take-back's checks were also not among those that `scripts/mutants` removes, and those of a held region had no test of their own. They are now listed, and tested.

## Found, and left

Both leave only watts, so their harm is [that of replicas that leave the watts in](../../SECURITY.md#what-no-check-of-figures-can-do).

3. **An agent that foresees the flow on one of its lines to within 5 W** can rate the line there. That is a true jump in price, so whatever would push more through it is cut, the island's balance included.
   For a balance it gains nothing that stating 4.7 W less load would not give. `TestAnAgentThatLeavesAnIslandsWattsInGainsOnlyWhatAFewWattsOfLoadWouldGive`
4. **An agent with about 2,700 priced lines and as many marginal units** makes the take-back cost over 20 billion multiplications. The interval then ends in a central solve that keeps all its watts, and the replicas log that.
   Solving island by island would not stop it. Nor can that region be passed over, since its units must follow its prices. A sparse factor would cure the radial case only.
   It has [since been cured](../decisions/take-back-for-all.md): `TestOneAgentCannotLeaveTheWattsInOthersLimitsByThousandsOfPricedLines`.

## Tried, and held

- No central solve dropped its take-back for a capacitor, in 691 intervals of tuned grids.

## Only read

- Twins are known by their ratings and relaxations, and not by their flows. So an unrelated limit can excuse a true close call. That takes a lying leader, data within 2 mW of a jump, and two relaxations within 5.6 mW.
- An agent that foresees a price to ten decimals can stage more blocked units than are held in four passes. The rest is then cut, which gives it no more than finding 3.
- If cuts fail even after giving up on regions, nothing is taken back and nothing is logged. We know of no way there without foresight of others' figures.
- Nothing is injected at a dead bus's borrowed price, and we saw no way to move money by one. Nor did we see one to have an honest party named: comparing take-backs only ever gives a doubt.

## The changed tests

We compared the old and new bodies of the named tests that [were replaced](changed-tests-exact.md). One was looser, and its line did not say so: `TestAClaimCannotShadeAFlowThatOthersCheckTheirPairsBy` demanded that a rest of 1,000 MW be invalid, where it had demanded that of 1 MW.
It now demands it of 1 kW. The two tests that pin a bound are weaker than the open bugs' tests that they replace, as that page says. The rest are as strict, or stricter. We did not check the "two tables of lies", which it does not name.

## A third reading

The two mends were read by someone who had not written them, and nothing was found. By reasoning, a liar's breaches can have another region given up on, if they fall on its lines. That leaves only watts.

Of 51 conditions in `internal/power` whose removal no test noticed, none was wrong. Three change no verdict, and are in `harmless.txt`. The rest have tests, most in `coordinator/one_lie_test.go`.
