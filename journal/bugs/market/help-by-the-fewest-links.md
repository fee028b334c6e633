# Help for a held exchange took the fewest links

**The problem.** Help went by shortest paths among islands, and the links were then pinned. That gave three wrong answers: a lossy short route beat a lossless long one, opposed links never burnt a held export,
and a pinned link ignored its cost and the congestion at its ends. Replicas that all lied could also choose a pin.

| option | verdict |
| --- | --- |
| Paths of the highest gain | Cures only the first. A surplus needs cycles, and can gain by moving to another curtailed island. |
| A bid for the curtailment, at a vast price | The market would choose everything. But that price would be the island's, and no finite one outbids every loop's congestion. |
| **A linear program for the amounts, with the links left free** | Chosen, and the only one built. The market chooses the routes. |

The program has a row for each island of a group that links join. It runs only if one of those cannot balance alone. Its flows (`HelpMW`) and its duals, which ride in the shares, are a proof.
Both ends check a link's part (`checkLinkHelp`), and each island's root its own (`checkBounds`). So nobody need trust the simplex.

**Measured.** On 400 random groups of up to five islands, 285 with a curtailment, the total was HiGHS's within 0.0001 MW. Given our split among islands, so was the cost, within $0.05/h. Both solvers gave the same prices.
In 29, another split of the same total would have cost up to $23/h less in links' tolls. A curtailment has no price, so nothing says which absent region should bear it, and the simplex's order decides.

## A held link went back to where its absent end had left it

If the present end derated a link and then restored it, the link jumped back. It should stay at its MW in force.
Opening the last dispatch's listing in every audit and proof would show that figure. Instead the present end states it (`InForceMW`), and of two absent ends the one with the later `Interval` decides.
Both are that end's word, fixed for the interval by `check.Answer`. A lie gains nothing, since the same end's limits can force any MW that the other's allow.

## Tests that changed

- `TestALeaderHasNoChoiceInACurtailment` and `TestAMalformedSliceIsRejected` took a share of 2 as out of range. That now tells a worth, so they try 2×10¹⁰⁰.
- `TestALinkWithAnAbsentEndIsHeldAsFarAsTheOtherAllows` now gives the present end the MW in force, as an agent has it. It expects the same figures.
- `TestHelpForAHeldExchangeTakesTheRouteThatLosesLeast` is no longer expected to fail.
- The coup `FreedLinks` moved only the stand-in's figure, which no longer moves a link that has a present end. It now moves that end's `InForceMW` too.
