# The watts by which limits give way can move a price by more than a cent

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** Behind a full tie, an offer that rises from $60 to $3,000 over one MW sets a price a few cents under the exact $1,530. One of 1,600 small random markets had a price that was
more than a cent from the exact problem's. The most that we have seen is $1.79/MWh on a stressed public grid with hard limits, and $3.58/MWh in markets that were drawn with steep offers.
A tester later solved the worst misses again in 90 digits. Each published price was the optimum of the altered problem. One of −$1.8 million was $2,261 from the exact price, behind an interface that the units could relieve only across a breaker.
In a pool of kilowatts one was $4.94 out, and rounding the outputs to a watt moved the cost by up to $0.009 an hour, which is over one part in a million there.
Where a ramp carries those watts into the next interval, they can [set the shortage price](ramp-from-the-watts.md).

**Found by.** The review of 582b9f50.

**Cause.** Every limit gives way by 5 to 20 W, so that [prices are unique](../../decisions/unique-prices.md). The dispatch is the optimum of that altered problem, and where a price is very sensitive to a limit, those watts show.
Among 13,000 small awkward workloads, the outside judge, which allows for the watts on a limit but not for those on an island's balance, failed two on this. At the buses that it named, their prices were $0.25 and $0.11 from the exact ones.
The second had no steep offer: the watts on an interface moved two outputs by 240 W.

**Fix.** Still open. Five cures were considered, and four were run.

1. *Smaller relaxations everywhere.* A tenth as large cut one market's three errors from $0.44, $0.22 and $0.66 to $0.012, $0.004 and $0.11. That is no cure, and it would
   let a leader [choose between two full limits](two-full-limits.md) ten times as often.
2. *Relaxations 256 times smaller, in just those intervals where that matters* ([shrink.patch](../../decisions/relaxed-prices/shrink.patch)). A steep marginal offer sends the interval to the central solve, which is made at both sizes. The smaller is used if
   only the prices move. That passes the test and the first of those workloads, and the second once it is sent there too. But no agent can tell whether the smaller size was called for, so replicas that all lie may use either in any interval.
   Where load ends 2 W beyond a unit's limit, they then had every agent's checks pass $300 for an honest $35: see the test in the patch. Ramps make such near fits common, since they start from outputs that have the last interval's watts in them. That is worse than the bug.
   Agents could turn the smaller size down wherever a limit or a unit is within some kW of full. But twin circuits, and a generator as large as its line, would then keep the error, and those replicas could still choose between the wrong price and the right one.
3. *The watts decide only which limits bind, and prices are worked out without them.* We did not build this. To leave no choice it must be done in every interval, and agents must check both solutions. Every slice and every region's boundary values would then carry a second set of angles,
   and every check of a limit would be made twice. It has no answer where taking the watts away would push a unit past its limit, so some such errors would remain.
4. *The outputs of the relaxed problem, with the prices of the exact one* ([reprice.patch](../../decisions/relaxed-prices/reprice.patch), against `ef5d4d8b`). The central solve is made again with next to no relaxation, and only its prices are used.
   No message grows, and the watts still decide which limits bind, so nobody can choose a step. But agents must then accept the price of any point on a unit's offer that is within some distance of its output, and cannot tell which point is right.
   We drew 1,500 markets in which one generator in three rises by $3,000, over 1 to 100 MW, and had replicas that all lie raise the test's price, which is 4 cents out today:

   | the distance | markets with a price over a cent out | the worst | what those replicas can add |
   | --- | --- | --- | --- |
   | none, as today | 22 | $3.58/MWh | under $0.001/MWh |
   | 60 W | 12 | $3.58/MWh | $0.12/MWh |
   | 1 kW | 1 | $0.03/MWh | $2.48/MWh, or $2,480 an hour on that bus's 1,000 MW |

   The network magnifies the watts, so the distance must suit the worst market, and liars can use all of it in every market. A small error that nobody chooses becomes a larger one that they do.
   It also doubles the work of a central solve, which is already too slow for the time limits under N-1, and any agent can call for it with one steep offer.
5. *Relaxations 400 times smaller everywhere,* which is what $3.58 needs. We tried this again because a [close call](two-full-limits.md) now ends in the central solve, which removes the objection to the first cure. It passes the test, and a leader
   with an honest witness still moved no price. But close calls become common. Of 1,000 intervals of twin circuits, 69 disclosed every region's data, where none does today, and replicas that all lie moved a price by $2,000/MWh in one of 600.
   The relaxations would also be smaller than the few tenths of a watt to which agents hold an interface. The steps of 250 W for an absence would stay, and so would the errors that those make.

No size of relaxation is a whole cure. The exact price jumps from $35 to $300 as load passes a unit's limit, by however little. A check that allows anything for rounding cannot tell on which side of the jump a load is that lies within that
allowance. There it must either accept both prices, which is a choice, or insist on one, which is wrong on one side. A smaller relaxation only narrows that window. To close it, agents would have to check the whole pool in exact arithmetic, which we have not tried.

**Test.** `TestTheWattsByWhichALimitGivesWayMoveNoPriceByACent`, which is expected to fail.

**Cost.** None so far.
