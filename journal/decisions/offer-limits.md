# An offer cap, and telemetry that cannot be right

**The problem.** `max_offer_price` was each operator's own choice, so a pool could not agree on a cap. And one wrong reading moved a unit's ramp window, and the prices, with no word to anyone. None of the options that lost was built.

## Offers that are there before the cap

| option | cost |
| --- | --- |
| Leave them | An offer holds for ever, so the cap might never bind. |
| The region sits out | One amendment could take a third of the regions out, and stop the pool. |
| Drop the offer | The unit falls back on an older cost, which may be higher still. |
| **Bid what is beyond the limit at the limit** | |

The clamped curve is in the bid, and not applied after it. So the commitment opens to what was dispatched, and a rerun needs no rule for caps. The limits are noted in the vault: a run that has to make a dead run's bid again
would otherwise use a later cap, miss the commitment, and take its inputs for lost.

Only costs that are new in a file are held to the limits. The files are taken together, so an old row would otherwise keep out the loads.

In format 3 the replicas did not check the cap, since they see only the offers near the price, and a region that lies can withhold the unit instead. [They do in format 4.](../bugs/market/offer-cap-unchecked.md)

## Telemetry

| option | cost |
| --- | --- |
| Turn the request away | A true trip is kept out, with the loads that came beside it. |
| Leave the reading out of the bid | After a trip the pool counts on output that is not there, and a workload no longer has the answer of its files. |
| **Take it, and flag it at once** | A feed that ignores the header, seconds before the opening, leaves its operator no time. |

A reading is judged from the last one and from the set point, and passes if either could lead to it. From the last reading alone, the good one after a bad one would be flagged too.

## The details, in format 3

`--offer-cap` and `--offer-floor`, of `pool assemble` or `propose`, bound the price of every MW: each point of a curve, and a polynomial from `pmin` to `pmax`. The cap also bounds offers of reserve. `none` lifts either.
Each agent keeps them for its own region, so they stop mistakes and not lies.

- **A cost that is given beyond its interval's limits is turned away,** with 422 or with the files. A change of limits or status always passes.
- **One that is there already is bid at the limit,** and only where it is beyond that. This goes for costs in `region.json`, for those from before the amendment, and for a polynomial that a higher `pmax` takes over the cap.
  `warnings` names each from the moment that the amendment is made, and the bid reads back with that curve. The offer holds again if the limit is lifted.

An interval that has opened keeps its bid.

Telemetry that is flagged shows in the answer's header, and for the open interval and the next two in `warnings`, the console, the log and an alert.
