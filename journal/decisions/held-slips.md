# A held region's sheet and its network

**The problem.** A large held region [enters the central solve by its network](lost-site.md), but the schedule is checked against its stand-in's links and terms, to a milliwatt.
Those differ from the network by their rounding, which we call the slip, in MW for each MW that crosses the region. A failed try was made again by the terms, and at 70,000 buses
[that stopped the pool](../bugs/consensus/held-liar-forces-a-dense-solve.md).

## The options

We made every held region enter by its network, however small, and played three sets of liars. The first is the random draws of `TestNoDrawOfOrdinaryFiguresCostsTheOtherRegionsTheirDispatch`.
The second adds balanced bridges with a tuned capacitor across each. The third hangs buses by loops that all but cancel. A failure has an honest region left out, or the interval refused.

| failures | random draws | 70 bridges | 34 hanging buses | its cost |
| --- | --- | --- | --- | --- |
| By the terms | not played, but for the one below | 0 | 0 | 84 s at 70,000 buses |
| By the network alone | 1 in 2,600 | 3 | 13 | |
| Correct the slips at the boundary's buses | 7 in 2,600 | 0 | 0 | |
| **Chosen:** and first solve away what the inner buses lack | 1 in 7,800 | 0 | 0 | about 17 ms for each of the last steps, at 15,000 buses |

The one that is left, draw 4000201, fails by the terms too.

Under N-1, ACTIVSg70k's first central solve took 12.2 s by the meter. With its region of 15,000 buses held it took 11.7 s, and 11.8 s once that had a hanging bus. Only the product's own checks judged those.

**The bound.** Corrections converge only while the slip is small, so a large region with a capacitor may leave no stand-in whose slip is over 10⁻⁶. They still converged at 0.04.
No region of ACTIVSg70k in 40, or of ACTIVSg25k in 400, has more than 3 × 10⁻¹³. The trial takes a few milliseconds for each new network. Its seed is the network's digest, so a liar can only draw again.

## What we guessed wrong

- That the bound alone might do. A slip of 10⁻¹² was enough to fail a solve, and an honest region has a third of that.
- That deleting the try was enough, since every test of held regions passed. None had a loop that only rounding excites.
- That 32 digits leave no noise. Across a closed breaker they do.
