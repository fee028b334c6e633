# A held bus that goes dark is not marked dead

**How it showed.** In a regional blackout, a piece of the held region had no generation, and its exchange gave way in full. Its buses were marked `held`, where the formats say `dead`. No MW was wrong.

**Found by.** [The check of the new market](../../reviews/promises-new-market.md): `check/run --seeds 200002 --whole-market`.

**Cause.** A piece is live by the injections of its stand-in, from before its exchange gave way. Held losses give nearly every bus one.

**Fix.** `interior.Status.Dead` takes what gave way from what the piece makes, or takes, in all. It cannot go bus by bus, since an exchange gives way at the boundary.
Such a piece keeps its own price, at which that amount is settled.

**Test.** `TestAHeldBusThatGoesDarkIsMarkedDead`, in `internal/lab/sim`.
