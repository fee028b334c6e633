# How a curtailment is split among linked islands

**The problem.** The least curtailment can often be had in many ways, and [the simplex chose](../bugs/market/curtailment-split-by-order.md). Every unit that could help is at its limit in each of them, so they differ in the links' costs.
No agent sees all the islands, so the rule needs a proof that can be checked link by link.

| option | verdict |
| --- | --- |
| A second objective, with its own duals (reasoned) | It takes a new list in every slice. Only links whose first duals are equal would be held to it, and a liar could part those by a few tolerances. |
| A fixed order of islands for ties (reasoned) | It stays linear, but one island always bears all, and a link's `c2` is left out. |
| Let the market choose (reasoned) | Only this would count overloads inside the islands. The curtailment would need a price, which [would then be the island's](../bugs/market/help-by-the-fewest-links.md). |
| **One objective: $10⁷ a MW, the links' costs, and a tilt of a cent on each share** | Chosen. Its duals are the worths that the shares already carry, so no field is new. |

Beale's method goes on from the simplex's last tableau. It measures prices from the simplex's duals, so the $10⁷ costs it no digits.
A link's ends check to $0.00001/MWh, which is a thousandth of a share.

A link's price counts for at most $10,000/MWh. Help is given up if it costs over $10⁷ for each MW that it saves.
With such tolls, and losses of 0.001% or 99.99%, that added up to 0.05 MW to a curtailment. As within one island, the split takes no account of full lines.

**Measured** on 3,000 random pools of 2 to 7 islands, with tolls, curves and losses of up to 30%. Of 2,551 with a curtailment, 476 cost less than under format 3, none cost more, and every total was the same to 0.0001 MW.
