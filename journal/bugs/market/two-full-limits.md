# A leader could choose between two full limits that rounding cannot tell apart

**How it showed.** Two ties in series have the same emergency rating, and numbers that put their relaxations two microwatts apart in one interval. A leader priced the looser, the honest witnesses
countersigned, and $140,000 an hour moved from one region to another. With numbers that nobody chose, we reckoned on [one in 10,000](../../decisions/last-digits.md#what-a-witness-does) of the intervals in which two limits fill together.

**Found by.** The review of 582b9f50.

**Cause.** Only the relaxations say which of the two is priced. They are drawn from a range of 10 W, so now and then two are closer than a witness can measure a flow.

**Fix.** Such an interval is a *close call*, and ends in the central solve, which witnesses repeat. A first cure looked only at the limits of the round, and the leader then left the tighter pair out of it.
So every replica now searches the regions' *answers*, before a dispatch, for either of two things:

- A limit that has no price, and is within 2 mW of full. The answers monitor every line that is nearly full, and a screening now reports such a pair even beside a tighter twin.
- Priced limits that the marginal offers cannot move apart by 2 mW. That finds a price that is shared between twins, however unevenly, and a unit that sets a price by running a microwatt.

The leader has a margin of 2.4 mW, and a witness grants its request within 2.8 mW. All measure the same signed figures, so rounding cannot set them against each other, and neither verdict is a proof.
To have the regions' data by this rule, a leader needs a true close call. An agent can fake one, but it could already force a central solve.

**Test.** `TestLeaderCannotChooseBetweenTwoFullTiesThatRoundingCannotTellApart`, `TestLeaderHasNoChoiceOfPricesInACloseCall`, and those in `coordinator/close_call_test.go`.
The survey has new pools, `-choice close:A-B`, whose ratings undo their relaxations so that all twins are close calls.

| pools | seeds from | intervals | central solves | a price moved by over a cent | most shortage moved |
| --- | --- | --- | --- | --- | --- |
| close calls, before the fix | 1 | 2,000 | 4 | **58**, up to $1.5M/h | 0.06 MW |
| the same, after it | 1 | 2,000 | 67 | 0 | 0.06 MW |
| close calls | 610001 | 10,000 | 230 | 0 | 0.07 MW |
| close calls, under `admm` | 620001 | 5,000 | 118 | 0 | 0.07 MW |
| round numbers | 630001 | 10,000 | 0 | 0 | 0.07 MW |
| round numbers, under `admm` | 640001 | 5,000 | 0 | 0 | 0.07 MW |
| round numbers, with absent regions | 650001 | 10,000 | 0 | 0 | 0.07 MW |

No price moved by more than $0.000001/MWh. The shortage is worth $360 an hour at $5,000. We also cut the relaxations' range to 4 microwatts, in 600 intervals of twin circuits under N-1. A leader that steered moved a price in 8 without the rule,
for up to $300,000/h, and in none with it.

The margin is five times the most that a witness lets a flow be out by. It could fall short where one limit moves many times as fast as its twin, or where a very strong line leaves a pair's factor with fewer digits. Our surveys found no such case.

**Cost.** An honest pool now and then discloses its data, and takes two more rounds. That came in 17 of 40,000 intervals of pools that are built of twin circuits, and in none of 240 intervals of twenty new 9,000-bus markets,
nor in eleven public workloads and targets. The test for dependence took up to 50 ms with 300 binding limits, on a busy machine. Where twins are within about a tenth of a milliwatt, the central solve shares the price between them.
Two kinds of processor might share it differently, which would cost the leader its turn. We have not tried that.
