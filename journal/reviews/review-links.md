# A second reading of HVDC links

## Found

| finding | test | cure |
| --- | --- | --- |
| **A wrong answer.** A held import of 60 MW was curtailed whole, though an island two links away could serve it. | `TestAHeldExchangeCallsOnIslandsThatAreTwoLinksAway` | A greatest flow among islands, by shortest paths (`market/help.go`). |
| **All the replicas could shed an island's load.** Beside any curtailment, agents took a link pinned anywhere within its limits. | `TestNoEndTakesALinkThatIsPinnedShortOfWhereItHelps` | Islands that have given all they can are told a share of 10⁻³⁰, so the existing checks of exhaustion cover them. A link whose ends' shares differ in sign must be at its limit. No field was added. |
| An agent that forced up to 10⁷ MW over links inside its region had another left out, in 10 of 2,400 markets. Links were not among the unusual figures. | `TestVastLinksLeaveOutNoOtherRegionAndCanBeHeld` | They are now. In 5 another is still left out, each time for a load that is more unusual, which is the rule. |
| Such links, held, cancelled at a bus, and its rounding failed the central solve with nobody to leave out: 1 of 1,200. | the same, seed 864 | They count in that border's size, and in whether a region can be held safely. |

**Since cured: help took the route with the fewest links,** and so curtailed 20 MW for 10 in `TestHelpForAHeldExchangeTakesTheRouteThatLosesLeast`. See [the least curtailment](../bugs/market/help-by-the-fewest-links.md).

## Seed 228

A free link between equal prices carried 11 W in the central solve and none in the rounds. That is rounding: at $2,000 the last digit of a price is 3 W of such a link.
The next interval held each solver's own figure. Eleven watts into a dead bus are a surplus, so −$2,000 was right for that input. The two were given different problems.
A leader has the same freedom over a link as over a flat unit: 1 W in the rounds, and what the ends' exact check allows in a central solve.

I tried pressing one-way pieces against their limit by a sixteenth of the tilt. In 400 markets that cut differences over 4 W from about 75 to 7, but one was still 30 W. It cures no kind, so it is not kept.

The test now gives both solvers the same stand-ins in its second interval. Its seeds and tolerances are as they were, and it passes its 1,000 markets under both methods.

Checked by another reader: accepted. Every comparison is as strict, and is now of one problem. It is narrower in one way: the stand-ins that a central solve makes are no longer held in these markets.
Their links are still compared in the first interval, and the tests of held links above it still hold each solver's own.

## What held

- The judge passed 2,233 random pools with links, of four intervals each: 1,790 under bids, 214 under ADMM, and 229 without shortage and surplus prices. It rejects a link that is moved by 1 MW. None had a region absent.
- On 3,000 random chains of islands, 1,586 of them with a curtailment, every region signed, and the two solvers gave the same prices. Ranges from a microwatt to a kilowatt did too, in 200 markets.
- New liars in `sim`: a leader alters `BackMW`; an agent alters `Frozen.HVDC`, `HeldHVDC`, its `TakenMW` or `Terminals`; all the replicas alter a held link, `Listing.HVDC` or `LinksPerH`. None got through.
- An amendment that changes or removes a link while one end is away. That end is undispatched until it answers.
- On a running pool of 300 buses and four links, the console's panel shows in Chromium, the statement's exchanges cancel, and 86 prices are explained to $0.000003.
- `solve` without links is no slower. Five runs each of four intervals at 9,000 buses had medians of 7.2 s of processor time before links and 7.2 s after. The machine was busy, and runs ranged from 6.7 to 8.0 s.

Only read: ramps across an absence, a link's settlement with an absent end, and the bounds on messages.

## The author's changed tests

- 096486a8 only makes the liar answer in JSON, which it alters. It is as strict.
- `TiesAddUp` allows 1 W and $0.0001/h more, since the links' part is rounded too. It does so even without links. Exchanges are also worked out again exactly by those who seal.
- `casefile`'s overflow case went with its mechanism. The two other tests are as strict.
- `unjudged` skips only the independent optimum. Every region's and witness's check still runs.

## A liar that told the truth

The leader that "takes back more of a link" altered the first round that it led. Under ADMM that round has no take-back, so it changed nothing, and the test failed because nobody was named.
Each such liar now waits for a round in which its change makes a difference. The test's demands are the same.
