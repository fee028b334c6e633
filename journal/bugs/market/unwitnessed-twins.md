# Replicas that all lie could choose between twin circuits under N-1

**Mended since,** as far as it can be. With [the take-back](../../decisions/take-back.md), limits give way no further while a region is held. Twins within a milliwatt are [beyond any check](../../../SECURITY.md#what-no-check-of-figures-can-do). The rest of this entry is from before that.

**How it showed.** With no honest witness, replicas moved a price in one or two intervals of a hundred, in pools that were built of twin circuits. [The survey](../../decisions/last-digits.md#what-a-leader-can-still-move) has the figures.
Each such dispatch is feasible and least-cost, and its prices are among the right ones.

**Found by.** The survey of a leader's choice.

**Cause.** Only their relaxations, a few watts apart, say which of two twin pairs is priced. An agent checked a pair to 400 W, because half of it is another region's flow.

**Fix.** Agents now hold every pair to a milliwatt, as they do ratings. An earlier try at that let one agent have another left out, by shading a flow. So the flows had to be made exact first:

- A stand-in gives each line the flow that was scheduled, to 0.04 mW, and so does a note. One that does not is left out. Where a line has no rating, its bounds have too few digits, and the stand-in adds a *rest*.
- A central solve states every line's flow, which the region checks against its outputs and repeats. So the rounding of one region's absurd figures moves no pair in another.
- That solve rounds no product in a pair. Without this, a phase shift of tens of millions of MW failed a neighbour's check.
- For a pair that is as good as full, an agent works out the factor by the replicas' own steps, and so gets their bits.

While a region was held, pairs at first kept the 400 W, and agents took any number of steps of relaxation that left its stand-in room. Five more steps moved the price between two twins from $160 to -$50.
The steps also draw every rating's share anew, so that choice did not need N-1. Three more things have closed both:

- Pairs are checked finely whoever is absent. That alone let one agent stop the pool. Its lines' flows follow from terms that may cancel, and nobody can be left out if the rounding of a held region fails a check.
  With vast phase shifts in the held region, 27 of 2,000 draws were refused.
- So a held line's flow is summed with fine parts and rounded once, as a central solve does it. An auction has only plain sums, and 6 of 1,000 such draws then passed it and failed the seal. So it now gives way to the central solve if the two sums differ.
- Auditors hold the steps to the fewest. The region that was covered last needs the most, and its auditors insist on that number. Those of any other are shown a held region that was covered later.
  We did not make the shares independent of the steps. That would change what a proof applies, and limits that carry unequal shares of a flow would still change places.

Still open: such replicas choose whom to hold, though for all to see. A held region needs more room than it had, or what it holds might not fit, and ratings can put two limits within that room of each other.
Holding a region with no load and no generator so moved a price from $300 to $55. That is the very dispatch which a true absence gives, so no agent can decline it.
An agent that helps them can also leave a stand-in that asks for any number of steps, since only replicas compare that figure with the dispatch. And in a pool that is in pieces, a piece with no held region
is tied to the others' steps only by those of its agents that draw a region to audit, which all do unless every absent region is large.

Limits that fill within a milliwatt of each other also remain their choice: only a witness can [repeat a central solve](two-full-limits.md), and no agent sees both of two limits that are in different regions.
In pools whose ratings undo their relaxations, they so moved a price in 9 of 500 intervals, for up to $5,437 an hour.

For close calls no finer tolerance is a cure. An agent must accept the honest answer as it is rounded, so it must allow some margin, and ratings can put two limits within any margin. The answers that price either limit then pass every check that a region can make.
Only a party that sees both limits and repeats the solve to the bit can tell them apart. That is a witness, and here every witness lies. To make each agent one would show it every region's loads and offers, which the pool promises not to do.
The other way is for agents to decline every close call. But to find one takes all the regions' answers too, and any two operators could then have every interval refused with their ratings.

**Test.** `TestReplicasThatAllLieHaveNoChoiceAmongTwinCircuits`, and those in `coordinator/unwitnessed_test.go`. Two of those are expected to fail: `TestReplicasThatAllLieCannotChooseWhichLimitIsPricedByHoldingAnEmptyRegion` and `TestReplicasThatAllLieHaveNoChoiceOfPricesInACloseCall`.
`TestAllReplicasTogetherCannotHaveLimitsGiveWayByAStepMore` plays the steps with real agents, and `TestAuditorsTakeTheFewestStepsOfRelaxationAndNoMore` plays 4,096 histories of absences.
In 2,500 intervals of new pools of twin circuits, 500 of them under `admm`, replicas with no honest witness [moved no price](../../decisions/last-digits.md#what-one-leader-can-choose-in-dollars).

No honest figure used over half of a new tolerance, in 6,000 wild central solves, 1,300 draws of a hostile region's figures, and 1,000 drawn days of six intervals.
Nor did any on new seeds, in 8,000 more draws, each played centrally and in rounds, and 1,600 more days under each method.
With the hostile region then held, no interval was refused in over 60,000 more draws, about half of them under N-1. Those had vast phase shifts, vast angles, and forged pairs in the stand-in, which found [another bug](../network/two-ratings-in-a-stand-in.md).

**Cost.** Under N-1 a schedule has 8 more bytes for each line, and a stand-in about 10 for each line that has no rating. An agent makes a few more solves for each outage that fills one of its branches.
While regions are held that were last covered in different intervals, an audit reply may have one more border. That changes a message, so earlier builds make no link with this one. Nothing that is stored or published changes.
A stand-in whose terms all but cancel has its intervals end in the central solve.
