# The pool rules on the holders' figures for an outside network

Three bugs had one cause: each holder of a gateway decided its own piece of a quantity that belongs to the whole network.
Members were dispatched on [a mixture of schedules](../bugs/network/schedules-that-differ.md), [loop flow was shed](../bugs/network/shortage-put-on-a-loop-flow.md), and [members paid each other for it](../bugs/network/neighbours-flow-settled.md).

A holder states its figures in its opening report. One function, `grid.Rule`, turns all the holders' into a ruling for each, which travels in its slice.
Witnesses run that function on each round. Each holder runs it before it seals, and so does each auditor of an absent one, so no replica has a say.

| how the holders learn the ruling | |
| --- | --- |
| A round before the first | It costs every pool a round, and goes stale when a holder drops out. |
| The leader injects the difference at the gateways | That injection cannot give way, so one false schedule would overload the pool. |
| The holder starts over, as after a restart | Starting over is rationed, and the offline solver has no such step. |
| **The holder bids afresh in its next answer** | Chosen. It costs one round, and only if the ruling is not empty. A disclosure has the holder's own figures, so a new ruling needs no new one. |

| the one schedule | |
| --- | --- |
| The figure nearest to zero, as for links | One holder whose feed has stopped would outvote all the rest. |
| **The median, and of two the one nearer to zero** | Chosen. Of two holders, either can shrink the schedule or reverse it, but neither can enlarge it. |

| the part of the loop flow that counts | |
| --- | --- |
| Scale the larger side down to the smaller | With three holders, one that makes up a load gets a part of it free. |
| **Take the whole excess from each holder on the larger side** | Chosen. In 1,000 draws of one false figure, no holder's net firm flow was more than its true one. |

Only a holder's net flow can be confirmed by the others. What enters by one of its gateways and leaves by another cancels in every sum, so a slip of units at both would pass for true.
That part is [all firm](../bugs/network/shortage-put-on-a-loop-flow.md), unless the pool limits offers. It is then firm up to the flow that the others do confirm, less the excess.

## What it costs

- One more round in an interval whose gateways' loads are not the case's, or whose schedules differ.
- Each holder is sent the border of every other, neighbour or not.
- Firm flow can take prices past the penalty prices, as it does in the whole grid. So can a holder that lowers its own ratings in its way, or falsifies two of its gateways alike.
- Each part publishes the schedules that replaced its region's own, so that `verify` can compare its load with its bid.
- A gateway counts as fed and busy whatever its holder's figures, because a ruling may put power there.
