# Holding a dispatch to its last digits

## The problem

[Relaxations](unique-prices.md) leave a leader no choice only if a check can tell any two of them apart. [An attack](../reviews/attack-money.md) found three places where none could:

1. Twins took one of 47 slots by their numbers. With every branch numbered a multiple of 47, one leader moved up to $90,000/h past honest witnesses.
2. With no honest witness, one interval in 10,000 had two relaxations closer than the 0.1 to 0.3 W that regions allowed.
3. A region checked a central solve only to 300 W, so replicas that all lied could fake one, and pay $20 for $90.

All three had one cause. We had taken a witness's 0.04 W to be the limit of the arithmetic. It was only where the auction stopped.

| the worst limit's error in a closing round, in MW | as it stopped | with a few more steps |
| --- | --- | --- |
| 4,336 rounds of small pools with twins | 5e-10 | 1e-13 |
| 26 rounds under N-1, on up to 10,000 buses | 1.6e-10 | 1.4e-11 |
| 225 rounds on PGLib's grids | 4.6e-10 | 3.6e-11 |

## What a witness does

The auction now goes on to the last digits, and a witness allows 2e-15 of the terms' sizes: from 1e-12 MW in a small pool to 1e-10 in a large one. That
measure convicts nobody, and a market that cannot meet it goes to the central solve. Three other allowances had to go with it:

- An LODF could be off by 1e-11, which is 0.01 W on a large line. It now has the same bits on every processor. We checked 740 rounds with 10,730 pairs across builds with and without fused arithmetic.
- A pair that was left out of the market could be 0.04 W over. It may now be 2e-11 MW.
- One ADMM report blurred every flow of a round of bids. Such a round can no longer be the last.

| the relaxation of a pair | result |
| --- | --- |
| More slots. | Not built. There are 2^62 pairs of numbers, so whoever numbers the branches can find two in one slot. |
| By rank among the limits that are full. | Not built. The set depends on the answer, and has an edge at which the leader would choose. |
| Growing with the shadow price, so that twins share it. | Not built. With 10 W to give, even 1e-10 MW of rounding is worth several cents, and now in every interval. |
| The central solve whenever two are too close to tell. | [Built later](../bugs/market/two-full-limits.md), on top of the last of these. It needs the rank of the priced rows, and harmless twins set it off too. |
| Drawn afresh in each interval. | No numbering is worse than another. But twins change places, and 12 intervals with 430 binding limits took 56 s of processor time for 42. |
| **An eighth drawn afresh, and the rest steady.** | Chosen. With a sixteenth, which is what we timed, those intervals took 40 s. |

So the choice is improbable, and not nil. Where two limits fill together, we reckon that a leader can choose once in 100,000 intervals in a small pool, and once in 10,000 in a large
one. The worst numbering makes that eight times as likely. An agent that helps it with huge figures can widen the allowance to its cap of 0.04 W, where it used to have none.
Such an interval [now ends in the central solve](../bugs/market/two-full-limits.md).

## What an agent does

In a pool that bids, every dispatch gets the same [exact checks](../../internal/power/check/exact.go), however it was found: 1e-9 MW on each balance, line and tie, and $1e-9/MWh on each offer.

We first meant each region to learn the size of the whole pool, since an absurd load rounds every flow. That would have needed a figure that all agents could verify. But the true optimum, once
rounded, meets each equation to the last digits of that equation's own terms. So the tolerances are local, and the central solve hands out its own angles, which have 32 digits.
The solver before it could not: with these checks it refused 28 of 4,000 awkward intervals. This one refuses none. On 1,500 markets with wild reactances, shifts and offers it fails the same 24 with the checks as without, all with lines that nearly cancel.

Two things went wrong. Injections that were summed in plain arithmetic charged the rounding of huge flows to a small region that they passed through. And local checks all pass while a loop that
resonates carries any flow at all, which the simulator caught. So the central solve also runs a power flow on its outputs.

## What a leader can still move

Each row has 10,000 intervals on seeds that had not been used. With no witness, the replicas also fake central solves, with other loads, ratings and offers. With the exact checks switched off,
that moved a price in 4 of 400 intervals, and over 1 MW between equal offers in 177.

| pools | seeds from | a price moved by over a cent | most shortage moved |
| --- | --- | --- | --- |
| round numbers | 330001 | 0 | 0.07 MW |
| with absent regions | 340001 | 0 | 0.07 MW |
| with no honest witness | 410001 | 0 | 0.34 MW |
| with both | 420001 | 0 | 0.23 MW |
| twins, all numbered 47 apart | 7800000 | 0 | |
| twins, as if all had the same steady part, which is worse than any numbering | 7700000 | 0 | |
| twins 47 apart, and no honest witness | 7800000 | **179**, 74 with money, up to $360,000/h | |
| twins with the same steady part, and no honest witness | 7700000 | **195**, 87 with money, up to $1.5M/h | |

We ran the first five rows again at `215c57d`, from seeds 530001, 540001, 510001, 520001 and 7900000, and again no price moved. In about 4% of the intervals with twins a leader can still choose
which of a branch's pairs is named, which changed no bus's price and no branch's shadow price. With no witness, that run of twins had 227 prices moved, for up to $620,000/h.

On 59 PGLib grids with steps and ramps, no price moved by a cent in 295 intervals, where one had for $343/h. Up to 7.9 MW of shortage still moves on 10,000 buses. The public workloads take the same rounds as before.

    go test ./internal/power/coordinator -v -timeout 0 -run SurveyOfALeaders -choice round:330001-332500    # add -choice-absent or -choice-no-witness
    go test ./internal/offline/solve -v -timeout 0 -run SurveyOfALeaders -choice twins:2500 -choice-from 7800000

## What one leader can choose, in dollars

We measured this again at `ef5d4d8b`, once [close calls](../bugs/market/two-full-limits.md) and [pairs](../bugs/market/unwitnessed-twins.md) were dealt with, on seeds that had not been used. The leader steers its solver, uses up the allowance for rounding,
treats reports as late, and under N-1 leaves pairs out. So these are the gains of those ploys, and no proof that there is no better one. Shortage is valued at $5,000/MWh.

| pools | method | seeds from | intervals | most that a price moved | most shortage moved |
| --- | --- | --- | --- | --- | --- |
| round numbers | bids | 9300001 | 3,000 | $0.000001/MWh | 0.055 MW, $274/h |
| | `admm` | 9310001 | 2,000 | $0.000001/MWh | 0.067 MW, $335/h |
| close calls | bids | 9320001 | 3,000 | $0.000001/MWh | 0.058 MW, $292/h |
| | `admm` | 9330001 | 2,000 | $0.000001/MWh | 0.069 MW, **$345/h** |
| round numbers, with absent regions | bids | 9340001 | 2,000 | $0.000001/MWh | 0.063 MW, $315/h |
| | `admm` | 9350001 | 1,000 | $0.000001/MWh | 0.059 MW, $296/h |
| twin circuits under N-1 | bids | 9120000 | 1,000 | $0 | 0.0001 MW, under $1/h |
| | `admm` | 9110000 | 500 | $0 | 0.00003 MW, under $1/h |

That price is the last decimal that is published. It is worth 10 cents an hour on 100,000 MW. At most 0.014 MW of output moved between equal offers. These pools are small. In a large one the allowance adds up, and
the rules bound it at $1,000 an hour in rounds, and at $500 in a central solve. In 3% of the intervals with twins a leader can still choose which of a branch's pairs is named, which moves no money.

With no honest witness at all, no price moved by a cent in 500 intervals of round numbers under bids, 240 under `admm`, or those 1,500 of twins. In close calls one moved in 9 of 500, by up to $27/MWh and $5,437 an hour.

## Pairs with no honest witness

This was [built later](../bugs/market/unwitnessed-twins.md). The last two rows are from before that. An agent checked a pair to 400 W, because half of it is another region's flow. A finer check would let that region have the agent decline, and be left out, unless all of this holds:

- A stand-in gives a line's flow to the last digit. It now gives bounds, which round it to 0.06 W if the line has no rating.
- The flows in a region's note and stand-in are the very bits that were scheduled, in a central solve too. They may now be 200 W off, enough for one pair to hide its twin from the screening.
- A region's answer to a central solve has the very bits of its copy's sheet.

At first we did not risk a way for one agent to have another left out, for the sake of a case in which most replicas are compromised.

## The details, in format 3

- **A leader's choice is small, but not nil.** [Every limit gives way by a few watts](../../docs/model.md#what-optimal-means), so that prices are unique, and those watts are then taken back.
  A leader can still use what is allowed for rounding. A witness holds all the bids of a round together to 1 W, and works the take-back out again. In a central solve, which it repeats, it allows 0.1 MW in all: $500 an hour at $5,000.
  An interval ends there if [two limits fill so nearly together](../bugs/market/two-full-limits.md) that a witness could not tell which should have the price.
  - **With no honest witness,** agents still hold lines, ties and N-1 pairs to a milliwatt, an interface to a few tenths of a watt, an island to 1.5 W, and each of some equal offers to a two-thousandth of its range.
    That holds in a central solve too, and while a region is absent, as surely as [its audit](../../SECURITY.md#absent-regions) does. The allowances grow with the last digits of a region's own figures.
    [Two choices](../../SECURITY.md#what-no-check-of-figures-can-do) are left to replicas that all lie.

A price jumps as load passes a limit, and every check has a tolerance. So where the data lie within that tolerance of a jump, either side passes.
The watts by which limits give way move the jumps off the round figures, but nothing can remove them. Both of these take replicas that **all** lie, and either price is right for loads that differ by a few watts.
Any one operator could flip the same prices, unseen, by stating 20 W more load. The tests are in `internal/power/solver/coordinator`.

| the replicas can | why nothing cures it | the bound | test |
| --- | --- | --- | --- |
| Choose which of two limits is priced, if those fill within a milliwatt of each other once they have given way. | Each agent sees only its own limit, which is full as far as it can measure. A finer measure only narrows the window. | No output moves by 0.01 MW. Prices can move by the whole jump: at the default penalties, $7,000 an hour for each MW on that limit, or $6,000 for each MW of an island's load. That is $5,429 an hour in the test's pool, which was built for it. | `TestInACloseCallReplicasThatAllLieChooseOnlyAmongPricesOfTheSameOutputs` |
| Leave the watts in. A unit without telemetry then ramps from them, so load that next moves by just its ramp limit lies on a jump. | An honest take-back stops short too, at a jump in another region. An agent cannot see that region's offers, and one hostile agent could state such a jump for the replicas to show. | An island stays 4.7 W out of balance and a priced limit 20 W over, as any reader can see. No flow passes its limit by 0.01 MW, at the [slack bus](../../docs/model.md#the-problem) that the pool uses. The next price can be off by the whole jump, which is $547,800 an hour on the test's 110 MW, and by nothing if that ramp has 10 W to spare. | `TestReplicasThatAllLieGainByLeavingTheWattsInOnlyIfTheNextRampFitsExactly` |

One agent can leave watts in too, within the same bound, if it foresees a flow or an output to 5 W and puts a limit there. Only the limits that push against that one keep theirs.
No rule can spare the others. The true limits then cannot all be met at the published prices, so some limit must keep watts. The same signed inputs arise whether one agent tuned its rating or another its load, so whichever limit a rule picks may be an honest one.
`TestAnAgentThatLeavesAnIslandsWattsInGainsOnlyWhatAFewWattsOfLoadWouldGive` shows that it gains what misstating its load by 5 W would.
