# An operator bounds its own loads, and a synthetic day runs short

## The problem

With [penalty prices](penalty-prices.md) an interval has a dispatch whatever the loads, and a new pool has those prices.
So a mistyped load is no longer refused. It is served as far as that is worth `shortage_price`, which raises real outputs
and prices for everyone.

## The bounds

Only an operator knows what is plausible in its region. So its own agent turns such loads away, by two figures in its
`config.json` that nobody else sees: `max_load_mw` for any one bus, and `max_jump_mw` for its change in an interval.
Nothing of a request that breaks one is taken. The last good inputs stay, and the dispatch calls them stale.
No rival was built or measured; these are the rules and their reasons.

| rule | why |
| --- | --- |
| The jump that is allowed grows by `max_jump_mw` with each interval since inputs were last accepted. | A feed that was down, or has been mended, catches up by itself. A figure that was turned away [gains nothing by that](../bugs/inputs/repeated-wrong-load-got-in.md). |
| The first inputs are no jump. | The base case is not a measurement. |
| A request is checked only for the interval that it names. | Otherwise something given for next week could keep out today's loads. |
| Files are checked for every interval to come in which they could change a load, and for the next one. | Whatever they say of the past takes effect in the next interval. |

The first rule has a price: a wrong load that is sent again and again gets in at last, unless it is over `max_load_mw`.
So [the guide](../../docs/deployment.md#bounding-your-own-inputs) says to set both. They stop no lie. [Other inputs](misread-inputs.md) now have bounds too.

## `tieline synth --market`

A plain [synthetic workload](synth.md) is feasible in every interval, so it never reaches a penalty price. `--market` adds:

- **Curves.** Each quadratic cost becomes ten uneven steps, priced in whole cents, so that many offers are equal. About a fifth of
  the curves of units that burn fuel ask 2 to 10 times their cost for the last step.
- **Ramp rates** by technology. Most units come down faster than they go up, and now and then one is slowed.
- **Telemetry** for about a tenth of the units in each interval, about 1% off their place in the last interval's merit order.
  Behind a bottleneck that is not their set point, so there they seem not to have followed it.
- **A tight hour** from 17:00, or in the middle of a shorter run. Units fail one after another until capacity is 2% under the load,
  and then come back. So the pool enters scarcity whatever the dispatch, and leaves it.

A test solves such a workload of 12 intervals. It checks every ramp window, and that load goes unserved in the middle but at neither end.

## The bounds, in format 3

A jump is allowed for each interval since inputs were last accepted, so a feed that was down catches up by itself. For the same reason a wrong load gets in at last, if it is sent again and again
or stays in files that are rewritten, unless it is over `max_load_mw`: set both. Neither time alone nor a restart lets it in.

Files are held to the same bounds. If they are beyond one only because their rows begin later, or were first read while the agent was behind the pool, it reads them again when that has passed.

| bound | what the agent turns away |
| --- | --- |
| `max_load_mw` | a larger load at any one bus, either way |
| `max_jump_mw` | a load that moves by more in an interval |
| `max_beyond_unit_mw` | a `pmin`, `pmax` or telemetry that is further outside the unit's range in `region.json`, or from 0 |
| `max_capacity_jump_mw` | limits that move the region's sum of `pmax`, or of `pmin`, by more in an interval, as a feed of zeros would |
| `max_offer_price` | an offer of energy or reserve, or a curve, with a larger price, either way |
| `max_rerating_percent` | a rating that is further from the one in `region.json`, or that lifts it |
| `max_interface_change_mw` | the same for an interface's limit |
| `max_obligation_mw` | a larger obligation for reserve |
| `max_flow_mw` | a larger point for a branch's losses, either way |
