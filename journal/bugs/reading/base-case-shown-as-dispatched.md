# An agent that had lost its bid showed the base case as what was dispatched

**How it showed.** An agent came back with no inputs. Its `/detail`, and so the page "My region", showed the base case's loads and offers beside the signed set points, and a headroom that was worked out from them.

**Found by.** A tester, by reading the code. A test of a whole pool then showed it.

**Cause.** A bid is private, so only the agent's disk has it. Without it the agent showed what its inputs now say of that time, and nothing told the two apart.

**Fix.** The answer then has `bid_lost`, the page says so, and no headroom is worked out. The figures stay, since the answer must have them. The set points, prices and totals were always the signed ones.

**Test.** `TestMyRegionDoesNotShowTheBaseCaseAsDispatchedOnceTheBidIsLost`.

**Cost.** One more field, which a reader has to look at.
