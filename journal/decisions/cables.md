# A cable runs one way in an interval

**The problem.** The manual said to enter a lossy cable as two opposed links. At a negative price the optimum then runs both, to burn power:
500 MW one way and 432 back in the reported case, with the unit at 185 MW where a cable gives 150. The true problem is not convex.

**The choice.** A link with a `Loss1` and a negative lower limit is a cable. Each end narrows its `Reach` to one way before it reports, so the market stays convex, and no message or document has a new field.
The way is that of its MW in force. At rest the ways take turns by the interval's number. `mw` stays the flow at the From bus, so the bids differ only in the To bus's factor: `1 - Loss1` forwards, and its inverse backwards.

| option | why not |
| --- | --- |
| Open both ways at rest. | It is exact at positive prices, and burns power at negative ones, which is the bug. |
| At rest, go by the last prices at its ends. | It would start one interval sooner at most. An agent keeps no price of the far end, and a rerun would need the last dispatch's. |
| At rest, try the way that was closed last. | As good, but the dispatch must then say which way an idle link was open: a new signed field for five minutes. |
| Solve for each way, and take the cheaper. | 2ⁿ solves for n cables, and no check by the ends shows that the choice was the best. |
| Pair two one-way links in the region's file. | Verifiers would not change, but inputs, ramps and outages would name two links for one cable. |

**What it costs.** A cable at rest starts up to one interval late, so a reversal takes two or three intervals. Over three seeds with four cables each, every interval's cost was within a cent of that with the one-way links that were open.
A link with an end outside the pool cannot be a cable, since the outside's figures are linear in its MW.

**A liar.** If neither end narrows its limits, `JoinLink` leaves it only the forward way. An end that narrows to the other way holds the link at 0, as its limits always could.
