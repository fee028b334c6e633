# Load that rises by exactly a ramp limit can get the shortage price, or a refusal

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** One $20 unit with no telemetry can move 10 MW in an interval, and load is 100, 110 ... 150 MW. Under the default penalty prices, intervals 2, 4, 5 and 6 listed a shortage of 1 or 2 W,
and had a price of $5,000/MWh. At 110 MW that is $548,000 an hour more. Under hard limits interval 2 was refused "by 0.000001 MW", and so were all after it, since a window never widens.
Likewise a unit that offers −$20, under load that falls by exactly its ramp limit, got the surplus price. Nobody is at fault.

It takes a fit to within watts, and so round figures, such as those of a planning study. Telemetry at the round figure avoids it, and so do 50 W more of ramp in an interval.

**Found by.** A tester, on real processes.

**Cause.** An island's balance gives way by 2.5 to 5 W, so that [prices are unique](../../decisions/unique-prices.md). Interval 1 therefore publishes 99.999996 MW, and in interval 2 the unit can reach only 109.999996.
If that interval's own relaxation is the smaller of the two, a watt is short. The watts by which a full line gives way are carried over in the same manner.
The market's rule is that a unit starts from its set point *as published*. So the shortage is real under that rule, but it is Tieline's own watts that made it.

**Fix.** Still open. Two cures were built, against `5216b1c5`. Each changes only how an agent works out the window of its own unit, where that has no telemetry, so no replica gains a say.

1. *Every window gives way by 25 W* ([wide.patch](../../decisions/ramp-from-the-watts/wide.patch)). That cures every case that we drew. But a unit that stays at its ramp limit gains those watts anew in each interval: it was 7.2 kW ahead after 288.
2. *A set point within 25 W of a whole kW may ramp from there too,* if its reach is in whole kW ([round.patch](../../decisions/ramp-from-the-watts/round.patch)). At the edge of that window the unit is on a whole kW, so nothing creeps.
   But where several units share a round load, their own outputs are seldom round, and the bug remains.

Both pass the test, and the second passes `scripts/check-solve public small`, which we did not run on the first. [survey.py](../../decisions/ramp-from-the-watts/survey.py) draws 50 small markets of each kind below, and holds the results to the outside judge.

| | today | the first cure | the second |
| --- | --- | --- | --- |
| one unit that fits exactly: the bug shows in | 50 | 0 | 0 |
| the same, behind a full tie | 50 | 0 | 0 |
| two to five units that together fit exactly | 50 | 0 | 42 |
| a unit at its ramp limit, while a steep offer sets the price: **the judge fails** | 0 | **44** | **30** |
| 580 small awkward workloads with ramps, drawn apart from this survey: the judge fails | 0 | 1 | 0 |

The first four rows are the same under penalty prices as under hard limits. Neither cure was kept, because each makes prices wrong that are right today. The judge ramps from the published set point, as the rule says.
Every watt that a window gains is then a watt less from the marginal unit, on top of the island's own, and [behind a steep offer that moves the price](relaxed-prices.md) by more than a cent.
The steep offers here rise by $100 to $3,000 over one MW. That takes no exact fit. An agent cannot widen its window only where the island would otherwise be short, since it does not know that when it bids.

Under hard limits a cure also saves intervals that are infeasible by some watts under the rule. Behind the full tie, the judge passes all 50 of today's runs, refusals included, and its solver gives up on all 50 under either cure.
In the first and third rows it gives up under hard limits with or without a cure, and passes every run under penalty prices.

We did not build two others. With one relaxation for all intervals, the unit would fit *exactly* in interval 2, and a leader could choose any price from $20 to $5,000. One that always grew would have no bound.
What is left is to change the market's rule for where a unit starts.

**Test.** `TestLoadThatRisesByExactlyARampLimitIsNeitherShortNorRefused`, which is expected to fail.

**Cost.** None so far.
