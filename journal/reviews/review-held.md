# A second reading of absent regions

The reader did not write [this design](../decisions/held-regions.md). Each finding was shown on the real solver, witness and auditors, without processes, and takes one agent's keys.

[A later design](../decisions/magnified-outages.md) replaced the cures of 3, 4 and 5, and closed what this page leaves open of 3 and 6.

## Found

| | what happened | since |
| --- | --- | --- |
| 1 | A held region of 6,290 lines had each rated just above its worst flow, which is not absurd. Once its neighbours' loads moved or ties opened, **the interval was refused.** | Cured: see below. |
| 2 | A liar left an absurd stand-in, and then disclosed a network that could not be solved. The search for the culprit held it, but guarded, so that failed too. Nobody was blamed, and **the interval was refused.** | A suspect may be unguarded in that search: `TestARegionWhoseStandInIsAbsurdCanStillBeLeftOut`. |
| 3 | Absurdity is judged at the signed flows, but in this dispatch's network. A neighbour's capacitor magnified an outage of about 50 MW to over 5,000, and the neighbour made the solve fail. **An honest region was unguarded,** and the liar stayed in. | Present regions that show a capacitor are tried first: `TestANeighboursCapacitorCannotHaveAnHonestRegionLeftUnguarded`. In part open: see below. |
| 4 | Every absurd region was unguarded, whichever had stalled the solve. So an absent liar took its honest neighbour with it. | Two are first tried alone: `TestAnHonestRegionIsNotLeftUnguardedAlongWithALiar`. |

The cure of 2 would by itself have let that capacitor have a *present* neighbour left out. So a suspect that must be unguarded is blamed only if no better one is found: `TestANeighboursCapacitorCannotHaveAnHonestRegionLeftOutAsAbsurd`.

## The slow solve

The author's draft called a region absurd if over 1,000 of its lines were 80% full. That lost: a large honest region that is secure can be so, and auditors would then let replicas that all lie unguard it.

The liar had only 37 boundary buses, so its pairs should have been cheap. There were two causes.

- The central solve orders its unknowns by a graph that leaves out the hubs. An overload whose neighbours are all hubs had no edge, and went after them. Thousands so filled one dense block.
- The auction's barrier began a dense factoring of thousands of limits, which took many times a round's budget. It now gives up if it could not pay for 16.

`go test ./internal/power/solver/coordinator -v -run TestTimeOfALiars/all-but-full -liar-buses 9000 -liar-regions 12` gives these seconds of the leader's meter, and of the clock on a busy machine:

| | before | with the order | and the barrier's bound |
| --- | --- | --- | --- |
| loads swing | 60 and 62, refused | 16 and 31, saved and guarded | 16 and 28 |
| a quarter of its ties open | 50 and 86, refused | not run | 9 and 23, saved and unguarded |

A first bound on the barrier, that it could pay for one factoring, left 49 s on the clock: the meter counts a front that outgrows the cache several times too low.
A still larger liar that is not absurd has no bound but the solve's own, which now grows in proportion to its lines.

## What is left of 3

Auditors cannot tell whose doing a large factor is, so an agent and replicas that all lie can still unguard an honest region: `TestAuditorsDoNotFindARegionAbsurdForANeighboursCapacitor`.
By reasoning, so can one agent that tunes its lines to another's capacitor, or whose own stand-in stalls the solve only together with the honest region's outage. The dispatch says so, and witnesses insist on the overloads.

Counting large factors only for a region with a capacitor of its own lost (reasoned). An absent liar could tune its lines to an honest capacitor, and every interval would be refused.
A whole cure needs the network of the dispatch that the region signed, which auditors do not have.

## Held

- 99 lines over, by the largest factor that is guarded against: the interval is saved, and every pair is priced. Such a region's own prices may be too large to publish, and it then has none.
- Of 83 conditions in the checks of stand-ins and held pairs, 42 could be removed with no test of the solver noticing. None was wrong. All but one now have a test, or are gone.

**Only read:** the 1.5 s wait, the lapse of stand-ins, held starts and audit draws. No pair was found that could be over and unlisted, and no way to move a price.
While one liar is absent and absurd, a second region that breaks the solve is probably not found out, since only suspects are unguarded in the search.

## A third reading

This reader wrote neither the design nor the cures above. Both findings take one agent's keys, and were shown without processes.

**5. The cure of 3 let an absent liar have any honest owner of a visible capacitor left out.** The liar is absurd by 200 lines, and rates 1,900 more so that they flood the solve only once the neighbour's load rises.
To hold that neighbour ends the flood, so it was blamed, though its capacitor magnified nothing. Owners are now tried first only if each absurd region has an outage with a factor above 1, and no capacitor of its own:
`TestAnAbsurdRegionCannotHaveTheOwnerOfAnHonestCapacitorLeftOut`.

That has a price. An honest absent region with a capacitor of its own is again open to 3: `TestANeighboursCapacitorCannotHaveAnHonestOwnerOfAnotherLeftUnguarded`. We took that, since the region is absent already, and the dispatch lists its overloads.
By reasoning, a liar can still use an honest capacitor that outweighs the rest of a loop through it.
Blaming an owner only if holding it ends the absurdity lost (reasoned). A liar would save its capacitor an interval earlier: `TestACapacitorThatWasSavedEarlierCannotHaveAnHonestRegionLeftUnguarded`.

**6. Open: a liar can have a present neighbour left out when that moves a phase shifter.** It saves a tuned capacitor and a row of 600 rated lines while the neighbour's line carries nothing, so its stand-in is not absurd.
Once the shifter forces a flow, the solve fails with the liar held too, and succeeds with the neighbour held: `TestARowThatWasSavedEarlierCannotHaveAnHonestRegionLeftOut`.
The same grid is dispatched whole if the bound on guarded factors is 10,000, so raising that opened this case. We expect that a row ten times as long did the same before, but did not try it.
In 15 other such pairs of intervals, and in 38 without the row, no honest region was left out. A cure must let a liar be unguarded for flows that it did not sign, which auditors cannot check.
