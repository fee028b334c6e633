# One agent could make the pool hurry, and so have a large region left out

**How it showed.** A large region that needs 2.4 s for each answer is dispatched in a calm pool, and left out once another agent drags the rounds on.

**Found by.** [An attack on the rounds](../../reviews/attack-rounds.md), and [one on the bounds](../../reviews/attack-small-bounds.md).

**Cause.** A large region's extra time ended when the pool hurried. And each round that the other agent added took more of its allowance, which was nearly gone by then.

**Fix.** Its time for work always holds. Once the pool hurries, its large reports, lines and briefs share one patience. [The sum](../../../docs/protocol.md#the-sum) has both.
Until then a large report that arrives gives back what it took of the allowance. The first change alone did not cure the test.

We did not give every large message its whole time. Six reports, the lines and the briefs come to 26 s for the demo's largest region, and a minute has 7.45 s to spare.

**Still open.** A region that needs more than that patience for its bytes after the hurry is left out. So is one whose link to a witness is broken while the leader lies.
The sum counts one agent's bytes, so a second's are its ordinary fault. `TestOnceThePoolHurriesASwollenBriefCostsItsReaderNothing` shows the first, with 1.5 MB, and is expected to fail. So is `TestLeaderAndOneBrokenLinkLeaveNoSlowLargeRegionOutOnceThePoolHurries`, which shows the broken link.
With a leader that also swallows detours, the region stayed in if it was small, if it was not 1 s slow, if its link was whole, if the leader did not ignore it, or if the pool did not hurry. No cure was tried. A second agent's bytes were found by reading.

**Test.** `TestAnAgentThatMakesThePoolHurryHasNoSlowLargeRegionLeftOut`, `TestOnceThePoolHurriesAllOfAnAgentsBytesShareOnePatience` and `TestTheSumAllowsForLongBriefs`.

**Cost.** A pool with regions of over some 35 buses hurries after 14.45 s, and not 19.45. So slow rounds end in a disclosure sooner.

At first its shortest deadline also rose from 48 s to 56, though 51 is promised. Under a minute that patience now comes out of the rounds, which last 8.5 s at a deadline of 51.
One leader that wastes its share then brings on a disclosure, as [any leader can](forced-disclosure.md). Taking it from the bytes instead would let one agent have a region left out. The test is `TestThePromisedDeadlineFitsRegionsWithLargeMessages`.
