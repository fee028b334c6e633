# An attack on links, named contingencies and losses

Someone who wrote none of them followed each signed field to its check, and then tried to move money as a leader, as an agent and as all the replicas.
No leader moved any. Most of what was found needed no liar, and lay where two features meet.

## Found and mended

| | what happened | cause and cure | test |
| --- | --- | --- | --- |
| 1 | **A feasible interval was refused,** with a proof that witnesses took. It needs hard limits and a link. An honest leader did so in 1 of 1,200 pools, and a liar could pick the weights. In 13 of 2,400, a true proof was missed. | The proof added each link's term, and then added it again with its From end's. | `TestNoLeaderCanProveThatALinkWhichFitsIsInfeasible`, `TestAProofOfInfeasibilityCountsALinkOnce` |
| 2 | **A link jumped 300 MW where its ramp allowed 10,** once an undispatched end answered. So did one that had new owners. | An end took the link's start only from its own part. A link that is not listed now starts from 0, and former owners are asked, as for a unit. | `TestALinkRampsFromZeroOnceItsUndispatchedEndAnswers`, `TestALinkKeepsItsRampWindowUnderNewOwners` |
| 3 | **The central solve left an honest region out** in 12 of 1,200 pools with links, losses and an absence. It did so in none with links or losses alone. | The market of the disclosures knew of no losses, so it curtailed where the solve's own did not. Both now weigh the islands alike. | `TestTheCentralSolveCurtailsNoIslandWhoseLossesCanGiveWay` |
| 4 | **An honest agent declined the seal, and was left out,** if a flood left an overload on its tie. | It compared its neighbour's list with the priced pairs alone. | `TestBothEndsSealTheOverloadsThatAFloodLeavesOnTheirTies` |
| 5 | **One agent's resistances had another region left out,** in 3 of 2,400 pools. | Slopes were not among the unusual figures. And a price of energy that rounds to 0 has no published parts, yet a check asked for them. | `TestSteepLossesLeaveOutNoOtherRegion`, `TestAPriceOfEnergyThatRoundsToZeroLeavesOutNoRegion` |
| 6 | **An agent called its running buses idle,** so a contingency that splits an island was published as checked. Its pairs could then limit a neighbour, though none bound in the test. | Nobody compared the idle buses with the outputs and injections beside them. A load can still hide within its piece's losses. | `TestNoBusThatMakesOrTakesPowerCanBeCalledIdle` |
| 7 | A refusal named a link's From end, when its To end had forced or narrowed it. | A link's term now goes to the end that changed it, as a tie's does. | `TestARefusalNamesTheEndThatChangedItsLink` |
| 8 | An end could date its link in the far future. It would then decide the MW once both ends were absent. This was read, and not played. | The date must be the report's interval. | `TestARegionDatesItsLinksByTheirInterval` |
| 9 | A refusal called named contingency 1 "the loss of 2147483648". | | `TestARefusalGivesANamedContingencyItsNumber` |

The simulator's referee knew no ramp of a link, and now holds each to its window. It can also be told that a region's ties to one neighbour are flooded. No existing test changed.

## What the market's own rules allow

**An end that forces its link names its own price.** It raises its minimum to the other end's maximum of 300 MW, and opens the line to its own terminal. The link's relief then supplies the power, which nobody makes.
The neighbour owes $755,250 an hour. If the liar also bids for 1 MW there at $1,000,000, which is never served, the neighbour owes $150 million an hour. `TestAnEndThatForcesItsLinkIsPaidAtItsOwnPrice`

Every figure follows from signed inputs, by the specified rules: the tightest limit holds, and a link is settled at the mean of its ends' prices. So this is stated in SECURITY.md, and not changed.
Ignoring one end's minimum would not be enough, since the victim's own ramp rate forces a link too. Keeping both prices within the penalty prices, as for an absent end, would bound it at the first figure. That is a change to the specification.

False resistances also stay an agent's word, as SECURITY.md says.

## Tried, and held

| what | how much |
| --- | --- |
| Each number and flag of links, losses and named contingencies, altered alone: in a leader's last round, in a central solve, and in an agent's result. One region was absent. | 19,739 lies, of which two passed. One was an inside loss part, within its allowed range. The other was the cap on losses in one slice of a central solve, which sets no published figure. |
| The rounds against the central solve, to half a cent and 0.01 MW, with one or two features and with all. Ends differed, ties were open at one end, and regions were absent. | 1,000 to 1,500 pools of three intervals for each mix, and 400 for each of three under ADMM |
| The same with hard limits, with links forced from 10⁻¹¹ to 10⁵ MW, and with slopes just under the unusual | as many |
| The judge, on up to five links with curves, negative costs and forced flows, and contingencies of up to five branches, one listed twice in opposite orders | 400 solved; 24 drilled with a region absent for three intervals; 40 drilled with one undispatched |
| Amendments while a region is held: losses on, off and at another cap; named contingencies added, cut and renumbered | one run each. The referee failed "off", since it counted held losses only under a cap: `TestHeldLossesOutlastAnAmendmentThatEndsTheOthers`. |
| An agent that is taken over and changes nothing stays covered, so the simulator's cheats do prove something. | one run for each feature |

## Only read

No fault showed in these: what all the replicas could do with a docket's entries, grades, busy maps and parts, with a named pair's shares, with a link's terms at an absent end, or with the tallies of losses.
The simulator's schemes for those pass, and no new one was written. Nor did any show in exchanges, in a statement's sums, in the weights of open ties, or in the range of inside loss parts.

These were small, and have been mended:

- A reader did not work out a link's cost from `pool.json`: `TestEveryReaderWorksOutALinksCost`.
- An agent did not show its operator an overload that a flood left on its tie, if the other end listed that: `TestARegionIsShownJustItsOwnLimitsOfThoseListedElsewhere`.
- A named contingency that lay wholly in unguarded regions was in no count: `TestANamedContingencyWithinAnUnguardedRegionCountsAsUnchecked`.

Nothing here had more than 80 buses, so floods of named pairs and the time that a docket takes were not attacked.
