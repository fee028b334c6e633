# What a region owes

## The problem

A dispatch gave each region's `load_payment` and `generator_revenue`, and the exports called their difference its net payment. Two
attacks by one agent, both now in `internal/lab/sim/money_test.go`, had that figure sealed and saved with nobody named:

- It sees $5,000/MWh in the final round and falls silent. It is held with its old prices, so its 1,000 MW of imports cost $35: $5.0M/h.
- It enrols one dead branch as both capacitor and phase shifter. Nothing then bounds its inside prices, and it names a net payment of −$50,000M/h.

Held prices also spoiled honest figures. With ten regions of 400 cut off in a spike, the pool's mean price was $59.52 where the
present regions' was $36.03, and every exported `Energy` and `Congestion` was wrong with it. And a payment of $4.7e11/h was signed as $9e10, unmarked.
These four figures are from the earlier prototype's runs.

## The figure to settle on

Only the angles and prices at the two ends of a tie are checked by somebody else, so the figure is made of those alone.

| option | why not |
| --- | --- |
| Tighten the checks of inside prices. | They follow from a network that only the region has. A real capacitor allows any price. |
| One sum for each region, which it endorses. | A neighbour cannot check a sum over ties that it does not share. |
| One entry for each tie. | It shows nothing more about money, and a pool has several ties for each pair of neighbours. |
| Value a flow at the region's own end. | The ties' rent is then left over, and needs an account that somebody holds. With loop flows it can be negative. |
| **One entry for each neighbour, at the mean of the two ends' prices.** | Chosen. The two entries are equal and opposite, so any reader sees that the books balance. |

The leader fills the entries in, outside the region's endorsement, since a region does not see its neighbours' values before the final
round. No product is fused and both ends add in one order, so the check is for equality and there is no tolerance to spend.
On `goc2000-40-congested` there are 170 entries. They are 12 kB of a 111 kB document, and 17 bytes each in the ledger.

An absent region has no prices, so a tie to it is valued at the other end. Our first rule valued no tie between two absent regions.
But then a region whose only neighbour is away could import for nothing by falling silent, and that neighbour would pay. Such a tie takes the
mean of the prices that the round gave the two stand-ins, which witnesses and auditors check.

**What is left.** Across a tie that binds, the two prices differ. A region that goes absent there moves its price from the mean to its
neighbour's, and so gains half that tie's rent. And a region gains half the rent of a tie whose rating it lowers. It could take all of
either by claiming that one of its own lines is full, which nobody can tell from the truth.

## No prices while absent

An agent checks that an absent region is held by comparing digests, so the leaf now has two: the quantities, which must repeat, and the
prices, which must be empty. Hiding the prices only in the exports would have left them signed, for any other reader to take.

## No clipping

A sum in $/h is now signed as a double. It has four decimals if they fit in 15 digits, and is otherwise left as it is. A decimal
with an exponent would have saved about four bytes a figure, but needs its own rounding rule in every verifier.

## The details, in format 3

The price of a tie to an absent region is kept between minus `surplus_price` and `shortage_price`. Had the region been present, it would have cut its load or its output at those prices.
