# One end of a link could name the price at which it was settled

**How it showed.** It forced 300 MW, and bid $1,000,000 for 1 MW at its own bus. Its neighbour owed $150 million an hour.

**Found by.** [A review of links and losses](../../reviews/attack-links-and-losses.md).

**Cause.** A link's prices were bounded only while an end was absent.

**Fix.** Format 4 always keeps both within the penalty prices, which leaves $755,250 an hour. The victim can close the link. The judge needs `check/patches/judge-link-prices.patch`. No verifier of documents works that payment out.

**Test.** `TestAnEndThatForcesItsLinkCannotNameItsPrice`.

**Cost.** An honest price beyond the penalty prices is cut too. The difference stays in its region's rent.
