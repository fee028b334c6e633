# A liar's held island could have the interval refused

**How it showed.** A region stated vast figures, had a piece with no tie, and then stayed away. The central solve priced that island at 10²¹, which no dispatch can carry, and named no suspect.

**Found by.** One in [7,800 draws](../../decisions/held-slips.md) of a hostile region's figures.

**Cause.** The piece was held at an imbalance of exactly its relaxation, 4.685 W, which no take-back had returned. The island's only variable so had to lie on its bound.
An interior-point method needs room inside every bound, and without any the multiplier grows at each step.

**Fix.** An island with no offer gets twice the room in that solve. Its imbalance is fixed, and has been checked before, so the optimum is the same.
An island whose offers must all lie on their bounds at such an imbalance might fail alike. None has been seen.

**Test.** `TestAHeldIslandOfALiarCannotHaveTheIntervalRefused`.

**Cost.** None.
