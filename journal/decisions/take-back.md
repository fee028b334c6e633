# Taking the watts back

**The problem.** Limits give way by some watts so that prices are unique. We published those watts, and rounded outputs to a watt. Ramps and stand-ins carried them on, and capacitors and steep offers magnified them. Fourteen tests of open bugs had that one cause.
We knew how common it was from a solver in rational arithmetic, by Lemke's method, on small markets of round figures: 477 intervals of 10,000 got a needless penalty price.

**The decision.** The relaxed problem only says which units are marginal and which limits are priced. A second, linear solve then takes the watts back, and the sum is published unrounded. [The model](../../docs/model.md#the-take-back) has the rules, and `clearing/takeback.go` the method.

## Options that lost

- **A give that goes to zero** (reasoned). The jump then sits on the round figure, where a liar crosses it with a milliwatt.
- **A smaller give with finer outputs** (reasoned). Ramps and stand-ins would still inherit it.
- **Refusing networks in which a loop is over 90% compensated.** No branch then carried over 28.5 MW of 1, in 34,823 networks. But it refuses 21 of 49 cuts of the public grids that have a negative reactance.

## Three versions

| | published watts | one share for the pool | **each relaxation by itself** |
| --- | --- | --- | --- |
| 10,000 rational intervals: a needless penalty price | 477 | 1 | 0 |
| the same: a wrong price | 18 | 2 | 0 |
| tuned grids: a line over by 0.01 MW, unlisted, with some slack bus | 386 of 13,624 | 0 of 14,224 | 0 of 6,946 |
| the same: the worst | 58 MW | 63 W | 19 W |
| intervals of a tight 9,000-bus market that kept some watts | all | 1 of 12, and 3 of 16 | 0 of 12 |
| those of ACTIVSg70k | all | 2 of 8 | 0 of 8 |

The last column is for other seeds than the first two. The second version is the commit "take the watts back before anything is published".

## What was wrong with one share

1. **One leader set a price through it,** past an honest witness: −$900 for $0 in an island with no marginal unit, and $85 for $55 in a central solve. Its equations leave those open. So a witness works it out again, and agents keep a price of zero at zero.
   That also cut what a leader shifts among equal offers from 17 kW to nothing that we can measure. Our first comparison allowed 1 W, which is a fifth of an island's whole relaxation. It now allows a milliwatt.
2. **One agent switched it off for all.** An isolated unit, 0.01 W from its limit, cut every region's share to 0.002. With no take-back, 248 of 2,870 tuned intervals hid overloads of up to 25 MW.
   A share for each island would not stop a unit in the same island. Holding the blocked unit is not enough either: with flat offers there are only as many marginal units as priced limits, so none can be spared.
   And a unit's limit is only one of six kinds of bound that can block. So there are two steps. A blocked unit is held, and keeps a slope that is next to none, so that its price runs off if the others cannot do its part.
   Any breach that is left is ended by cutting the causes that push hardest against it. The equations are symmetric, so one solve gives every cause's push. Agents check only that each limit moved towards its true value.
3. **It was capped at 10 kW a region,** since nobody screened the pairs after it. Now the replicas and the seal do. We first forgot the interfaces, which only witnesses then checked after it.
4. **It was dense in all priced limits, and dropped in silence** past 20 billion multiplications. ACTIVSg70k has 1,200, of which the auction's keys leave about 420. A round of bids without a take-back can no longer be issued.
   A central solve still can, and says so in the log: to refuse an interval for 5 W would be worse.
5. **The tilt was a second source of watts,** up to 360 W, and caused the three prices that were left. Putting the tilt into every unit's equation cured those, but moved flat offers by MW where two differ by millionths, and cut the share in 2 to 6% of awkward rounds.
   Now only rising offers are moved for it, each by at most its slope times twice the tilt. Each such move is a cause that can be cut by itself. Prices keep the tilt, of at most $0.000002.

It costs the leader little. In 12 intervals at 9,000 buses, on four cores of a busy machine, the critical path summed to 5.6 s against 5.2 s with one share. That was before the second screening, and is one run each.

## Traps

- Rounding leaves equal offers at unequal distances from their limits, so `BackSlope` weighs them by their room.
- A test of lying replicas must drop the take-back. Otherwise that gives the lie away, and the test passes in vain.
- A held unit must keep its price. At an exact fit, which is the usual case with round figures, liars could otherwise choose it.

## What remains

- Data within the watts of a jump get the near side's price, and the limits that lead across keep some watts. An agent can arrange that for its own limits, and for others' if it foresees their figures to the watt: see [the second reading](../reviews/review-take-back.md).
- A stand-in's line may now lie anywhere up to its relaxed limit, since no share says that half must be spare.
- [Two choices](../../SECURITY.md#what-no-check-of-figures-can-do) are left to replicas that all lie. We thought of having each short take-back name the bound that stopped it. One hostile agent could supply that bound, so we did not build it.
