# One agent can make the pool hurry, and so have a large region left out (open)

**How it showed.** A large region that needs 2.4 s for each answer is dispatched in a calm pool, and left out once another agent drags the rounds on.

**Found by.** [An attack on the rounds](../../reviews/attack-rounds.md), and [one on the bounds](../../reviews/attack-small-bounds.md).

**Cause.** A large region's extra time ends when the pool hurries. So does the time for a broken link or a withheld stand-in.

**Cure.** None has been tried.

**Test.** `TestAnAgentThatMakesThePoolHurryHasNoSlowLargeRegionLeftOut`, which is expected to fail.
