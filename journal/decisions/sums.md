# Ratings, pairs and interfaces are one kind of limit

## The problem

The optimiser knew one limit: a branch's rating, which was part of its region's network. A market also needs limits after an outage, limits on sums of flows, and ratings
that change by the hour. Each must have a price cap, a proof when it cannot be met, and a check that leaves the leader no choice.

## What we chose

Each is a `Sum`: weighted branch flows, a limit, a cap and a slack. Sums in one group share an overload. A slice lists the sums that have a price, and the flow of each
branch in them. A branch's shadow price is then only their net, and one check of that covers all three kinds.

**Ratings became sums in the messages and the checks, and not in the solver.** That replaced a list of overloads, a second shadow price for each branch, and their checks, and
saved about 30 lines. It costs 4.6% more bytes on `goc10000-400-congested`, 3.4% on `goc2000-40-congested`, and nothing measurable on `goc10000-400`. The rounds are the same.
Inside the market a rating is still one row for both ways, whose multiplier stops at the cap. We did not build the version in which its overload is a bid, as a group's is.
That would double thousands of rows, and plain rounds could no longer use their own solver. A bid is also tilted: an interface that was 2e8 MW over was priced $0.15 above its cap.
Absurd loads do that to ratings far more readily than to interfaces.

**Ratings travel with the reports.** They were in the equivalent, so one new rating on a tie made every party factor the network again. Only the opening report
needs them, but then no later round could be checked by itself. So every report repeats them, in about 4 bytes for each tie, and may not change them.
The terms of unrated lines are now sent too, or a line's first rating would have changed the topology after all.

**Nobody chooses an interface's sums.** Each region lists its own part of the public map with its own limits, and always watches those lines. Leader, witnesses and agents make the sums
from that, by one function. The other plan was to give the solver the map, and to meter each line in every slice. But then the seal's tolerance grows with the number of lines, and an
interface that is slack costs bytes in every round. Now each region signs one figure for its lines' part, which replicas check against what it was scheduled.

**A proof of infeasibility weighs only hard limits.** Where hard pairs and soft lines bind together, the regions' answers are for prices that include the soft ones, and prove nothing.
Such a pool gets its proof from the central solve, which drops the soft weights once the hard ones have passed 1e9. In 600 random grids with hard pairs and 600 with
hard interfaces, under each method, every refusal had a proof that a new witness accepted, and an independent simplex method found no dispatch for any of them.

## The slack of twins

The slots below [have since been replaced](last-digits.md).

Twin circuits make sums that limit the same flow, and only their [slacks](unique-prices.md) say which is priced. A witness cannot tell apart slacks that are within 0.08 to 0.16 W, and there
are 10 W to share out. A hash of the branch numbers therefore fails for a few twins in a hundred, and for the same ones in every interval.

No rule on numbers alone can separate all pairs of 10,000 branches into 47 slots. One from the network's structure could, but every party would have to agree on which lines are in series.
We took the rule that is certain where it matters: a lattice modulo 47, shuffled by cubing. Twins whose numbers are less than 47 apart never share a slot, and cases number twins together.
Lines in series with unrelated numbers still share one, once in 47.

We played 10,000 intervals of small pools with round numbers and twin circuits against dishonest leaders, on seeds that had not been used:

    go test ./internal/offline/solve -v -timeout 0 -run SurveyOfALeaders -choice twins:2500 -choice-from 9200000

| the leader | a bus price moved over a cent | with money | which pair is priced changed |
| --- | --- | --- | --- |
| steers its solver, and bends each factor as far as a witness allows | 0 | 0 | 488 |
| holds other pairs | 0 | 0 | 63 |
| leaves out a priced pair | 0 | 0 | 488 |
| leaves one out, **and no witness is honest** | 239 | 106, up to $1.4M an hour | 2,517 |

Another 10,000 intervals had two in which steering moved a price by $15, and no money. Steering also moved up to 1.2 MW between equal offers.
The last row is the limit that [SECURITY.md](../../SECURITY.md) states: the seal cannot see a slack, so the choice among a contingency's equally right prices is fixed by the witnesses.

## What went wrong

- **Adding up a sum's terms** is wrong across two breakers, whose terms are 1e18 and cancel only within each branch. A sum adds up its branches' flows instead. We found that by reading.
- **The check of a cap assumed the tilt.** A rating has none, so with an overload of 1e8 MW honest regions never settled. The tests of absurd loads caught it.
- **A line kept at most eight pairs.** In one random interval of 2,000 a line had that many priced, so the ninth was never held, and a feasible interval was refused.
  We then left room for two more, up to 16 in all, and guessed that no real grid would reach that. Forty plants with backups to one hub did: 34 pairs
  bind on the hub's line, and the interval was refused. A line now keeps every priced pair. Only a note's total is bounded, by what an optimum can need.
- **One of the survey's dishonest leaders never finished a play,** because of a slip in the test, and so seemed harmless. The test now counts the plays that do not end.

## The details, in format 3

An interface follows these rules.

- The map is public, and is one of the pool's settings. The limits are inputs: each region that has an end of one of the branches
  gives its own, and the tightest hold. If an amendment leaves a region no branch in an interface, its limits on that are no longer kept. The amendment says so
  before anyone consents, and so does that agent's `inputs.problem` for as long as it has such a limit. The regions that now have the branches must give their own.
- If those limits cross, no flow can keep both. It is then held to the value between them that is nearest to zero, and the interface is listed with an overload: the most by which that
  value passes any region's limit. It can be listed twice under `constraints`, once for each limit, and its shadow price is then their sum. If holding it would cost more than `line_price_cap`,
  the flow gives way, at that price for each MW from the held value. The overload that is listed, and counted in `penalty`, is always the most by which the flow passes any region's limit. Without `line_price_cap` the limits are hard, and the interval is refused.
- 0 is a limit, and `-Inf` or `Inf` is none. One with no row in `mpc.if.lims` has none until it is given one.
- A branch that is listed twice counts twice. One that is out of service counts 0, and with all of them out the limits still apply.
