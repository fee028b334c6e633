# Replicas that all lie could choose between twin circuits under N-1

**How it showed.** With no honest witness, replicas moved a price in one or two intervals of a hundred, in pools that were built of twin circuits. [The survey](last-digits.md#what-a-leader-can-still-move) has the figures.
Each such dispatch is feasible and least-cost, and its prices are among the right ones.

**Found by.** The survey of a leader's choice.

**Cause.** Only their relaxations, a few watts apart, say which of two twin pairs is priced. An agent checked a pair to 400 W, because half of it is another region's flow.

**Fix.** Agents now hold every pair to a milliwatt, as they do ratings, unless a region is absent. An earlier try at that let one agent have another left out, by shading a flow. So the flows had to be made exact first:

- A stand-in gives each line the flow that was scheduled, to 0.04 mW, and so does a note. One that does not is left out. Where a line has no rating, its bounds have too few digits, and the stand-in adds a *rest*.
- A central solve states every line's flow, which the region checks against its outputs and repeats. So the rounding of one region's absurd figures moves no pair in another.
- That solve rounds no product in a pair. Without this, a phase shift of tens of millions of MW failed a neighbour's check.
- For a pair that is as good as full, an agent works out the factor by the replicas' own steps, and so gets their bits.

Still open while a region is held. Its lines' flows follow from terms that may cancel, so a central solve and an audit round them differently, and nobody could be left out if that failed a check.
Pairs then keep the 400 W. Checking the others finely would gain little, since the replicas choose whom to hold, and by how many steps limits then give way, which draws every relaxation anew.
Limits that fill within a milliwatt of each other also remain their choice: only a witness can [repeat a central solve](bug-two-full-limits.md), and no agent sees both of two limits that are in different regions.
In pools whose ratings undo their relaxations, they so moved a price in 9 of 500 intervals, for up to $5,437 an hour.

We later tried the fine check at every region that is present, by setting `Coarse` in `check.OpenBrief` only for a held one. The first open test then passes, and no honest region declined in 300 draws of a hostile region's
figures, nor beside a held phase shift of up to 93 million MW. But the choice remains. With that check in place, replicas that let limits give way by five more steps moved the price between the same twins from $160 to -$50, and every agent sealed.
So we did not keep it: alone it takes nothing from the liars, and 300 draws are too few to show that it refuses no honest interval. A whole cure needs three things, and the last two have not been built:

- That fine check.
- Shares that do not depend on the number of steps, or else a seal that holds the steps to the fewest which the stand-ins need. Either changes a rule that all parties share.
- A fine check of the held region's own pairs, for which its stand-in must give flows that do not cancel.

Even then such replicas choose whom to hold, which moves prices by far more, though for all to see.

For close calls no finer tolerance is a cure. An agent must accept the honest answer as it is rounded, so it must allow some margin, and ratings can put two limits within any margin. The answers that price either limit then pass every check that a region can make.
Only a party that sees both limits and repeats the solve to the bit can tell them apart. That is a witness, and here every witness lies. To make each agent one would show it every region's loads and offers, which the pool promises not to do.
The other way is for agents to decline every close call. But to find one takes all the regions' answers too, and any two operators could then have every interval refused with their ratings.

**Test.** `TestReplicasThatAllLieHaveNoChoiceAmongTwinCircuits`, and those in `coordinator/unwitnessed_test.go`. Three of those are expected to fail: `TestReplicasThatAllLieAndHoldARegionHaveNoChoiceAmongTwinCircuits`, `TestReplicasThatAllLieCannotChooseAmongTwinsByHowFarLimitsGiveWay` and `TestReplicasThatAllLieHaveNoChoiceOfPricesInACloseCall`.
In 2,500 intervals of new pools of twin circuits, 500 of them under `admm`, replicas with no honest witness [moved no price](last-digits.md#what-one-leader-can-choose-in-dollars).

No honest figure used over half of a new tolerance, in 6,000 wild central solves, 1,300 draws of a hostile region's figures, and 1,000 drawn days of six intervals.
Nor did any on new seeds, in 8,000 more draws, each played centrally and in rounds, and 1,600 more days under each method.

**Cost.** Under N-1 a schedule has 8 more bytes for each line, and a stand-in about 10 for each line that has no rating. An agent makes a few more solves for each outage that fills one of its branches.
