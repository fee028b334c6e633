# Unique prices

## The problem

Every check showed that a dispatch was *an* optimum. Where load ends exactly on a step there are many, and a leader that only chose where its
solver started could publish $300 for $35: $5.4M/h, sealed, with nobody named. `internal/lab/sim/money_test.go` has that and four more attacks by a leader.
Round numbers make such fits common, and so do ramps, when load returns to an earlier level.

`internal/power/admm/choice_test.go` replays each interval with dishonest leaders, against the real regions and the witness's check. They steer
the solver, use up the allowance for rounding, or treat reports as late. So its counts are lower bounds. Figures marked † are from the earlier prototype.

## The options

| | result |
| --- | --- |
| Nothing. | A price moved in 432 of 4,000 intervals of round numbers, and in 37 of 275 on PGLib's grids, for up to $1.5M/h.† |
| Witnesses solve again, and sign only the same bytes ([recompute.patch](unique-prices/recompute.patch)). | Late reports still moved a price in 73 to 107 of the 4,000. On arm64, 7 of 1,225 updates had the same bytes.† |
| A term that responds to price. | Not built. To pin a cent it must give 0.02 MW at $5,000, twice what a dispatch may miss by. |
| **Every limit gives way by 5 to 20 W.** | Chosen. Nothing fits exactly, so the existing checks leave no choice. |
| A tenth of that. | A price moved in 1 of 10,000 intervals, for $3,500/h, though the witness was honest. |
| Ten times that. | Some unique prices of a congested grid move by two cents.† |

We found no rule that costs no accuracy. Four of 52 stressed PGLib grids with hard limits miss the exact problem's prices, by $0.02 to $1.79.†

## Without an honest witness

A region cannot see its island's balance, and with no witness 271 of those 432 intervals stayed open.† Our first idea was to check it at the bus whose angle
is zero. But a leader can shift all angles so that none is. And each region allows its border over a watt of rounding, so three can hide the island's whole
slack. Hence `island.go`: injections are added along a spanning tree, which also shows that there is one root. It adds about three bytes a tie to a closing round.

That left 5 intervals of 10,000, for up to $10,800/h. We took those for two branches whose slacks differ by less than the watt that regions allowed. Allowing a tenth
everywhere failed 144 of 600 awkward intervals, because an overload is rounded to whole watts. So a branch that is priced at its cap keeps the watt.

## What a leader could still move

These figures are from before [checks went to the last digits](last-digits.md).

| pools | intervals | a price moved by over a cent | most money | most shortage |
| --- | --- | --- | --- | --- |
| round numbers | 10,000 | 0 | | 0.07 MW |
| with absent regions | 10,000 | 0 | | 0.07 MW |
| with no honest witness | 10,000 | **1** | $1,500/h | 0.07 MW |
| 58 PGLib grids of up to 10,480 buses, with steps and ramps | 290 | **1** | **$343/h** | **7.9 MW** |
| round numbers under `"method": "admm"` | 2,000 | 30, by late reports | $7,092/h | 42 MW |

The first three rows are seeds 70001 to 72500, which had no part in the design. Seeds 50001 to 52500 also leave one interval with no witness, for $260/h.
The chance that two slacks fall within a tolerance is their ratio, so no rule of this kind makes it nil. The shortage that moves is what rounding
allows each equal offer, added up over thousands of buses.

    go test ./internal/power/coordinator -v -run SurveyOfALeaders -choice round:70001-72500    # add -choice-absent, -choice-no-witness or -choice-plain
    journal/decisions/unique-prices/pglib.py pg pglib_opf_case*.m                           # then -choice "$PWD/pg/*" -choice-regions 40

## What is left

- On `8387_pegase` with steps and ramps, every warm interval now falls back to a central solve, and takes 7 s. Before the slack and the one clock it took 0.5 to 1.7 s.
  The cause was [the auction's budget](crowded-auctions.md#two-failures-that-were-not-about-pairs), which has since been mended. The survey did not finish on that grid, so it is not among the 58.
- The public workloads take the same rounds as at `2c36cc6`. `tieline solve` on six of them took 4.35 s against 4.02 s, as medians of three alternate runs
  whose ranges overlap. That includes other changes of the same day.

[`pglib.py`](unique-prices/pglib.py) is the script for the runs on PGLib's cases.
