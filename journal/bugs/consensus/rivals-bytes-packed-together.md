# Rivals' bytes were compressed together

**How it showed.** On a thin line a round's slices shared one history. An agent that also tapped the line could put a guess at another's figures into its own, and look for a shorter frame. No such attack was built.

**Found by.** [A review](../../reviews/attack-overlaps.md).

**Cause.** Every frame was packed unless its route said otherwise.

**Fix.** Only an agent's own reports are packed, so a link's history holds nothing else. Any packed frame is still read, as a pool of format 3 needs.

**Test.** `TestNoLengthShowsThatOneRegionsReportRepeatsAnothers` in `transport`.

**Cost.** By [the table of packing](../../decisions/packing.md), a leader on a thin line sends about 1 MB more in an interval of 400 agents, which is 0.08 s at 100 Mbit/s. That was not timed.
