# Signing violations, and where ramps start

## Overloads belong to the dispatch, shortages to the region

An absent region repeats its last outputs under the same digest, and that is how an auditor knows that it is held.
Its shortages and surpluses fit there. Its overloads do not, since its neighbours' power still flows through it.

| option | why not, or why |
| --- | --- |
| Overloads among the outputs | They would be held too, and so be false for as long as the region is absent. |
| Only in the boundary values | Those are not in the ledger, so no reader could verify an overload. |
| **A second list in the leaf, copied from the boundary values** | It costs 32 bytes in each opening. Whoever checks boundary values against flows also compares the copy. |

A report's boundary values travel without their ties, so the leaf cannot be rebuilt from them when its endorsement is checked.
The report therefore carries the copy too, and one that differs is a contradiction, which names its agent.

A guard's branch is now published when it is overloaded. Guards without terms had just become legal, so a region could have left
one on another region's line, and every dispatch without that region would have failed the readers' check of territory.
Replicas now turn such a result away. For the same reason a stand-in lapses if its region has lost a line.

## An amendment that changes which limits give way

A stand-in left under hard limits guards only the first of several parallel lines to bind. Under a cap the others could be
overloaded, and not listed. One left under a cap may hold an overload that no angle can remove, so that under hard limits every
interval is refused until the region returns.

We could guard every line always, which cures only the first case and enlarges every stand-in. Or we could keep each stand-in under
the rules that it was left by, which gives one market two caps. Instead every stand-in lapses when a limit gains or loses its price,
as it does when it loses anything else that it rests on. Readers can then insist that every violation has a price. The cost is that a region
which is absent at that moment has its ties counted as open, so make such an amendment while everyone is present. Changing a price lapses nothing.

## An agent opens only the oldest unsettled interval

An agent used to open whichever interval the clock showed, even if it had not heard what became of the one before. With ramps, that report
may start from a dispatch that is no longer in force.

Starting over when the notice came would have kept wrong starts out of any seal, since an agent acts only on rounds that follow the dispatch
that it holds. But the first round could be solved from the wrong report, and each new start counts against the agent. Waiting is the simpler rule,
and needs no state: the outcome before an open interval never changes. An empty disk, an old one and a late notice become one case.
It costs one round trip, after an outage. No scenario script changed.

## The penalty is worked out in doubles

Other sums count whole steps. A price is any double, and 10⁸ MW at $5,000 is 16 digits at four decimals, so the penalty is not signed but derived:
products and sums in the list's order, each rounded by itself. Go would otherwise fuse them on some processors.

## Alerts go by region

`tieline synth --market` with three intervals has 831 violations in its tight one, in 26 of 40 regions. One alert for each would bury the rest,
so metrics, alerts and the overview sum them by region and kind, which made 27. At $5,000 the map's scale had spread its colours over a few cents,
and its labels overlapped. Its least step is now a thousandth of the median price.
