# Old inputs are never passed off as fresh

**The problem.** Inputs hold until they are changed, so an agent whose feed had died went on bidding the
last loads. In a rehearsal, clients read `fresh` while the dispatch fell 981 MW short in 20 intervals.

**The options.** An agent can already sit out an interval that has no inputs (`wait_for_inputs`). As the
default that would be worse: a held region has the same old loads, its generators cannot help either, and a
third of the feeds failing would stop the pool. Replicas could relay an unsigned note, but a reader must not
have to believe a replica. So each region's leaf says from which interval its inputs date. The agent endorses
it with its outputs, an absent region keeps its last, and every label is derived from it. It costs one number a region.

**What counts as speaking for an interval.** Our first thought was the rule by which an agent opens an
interval on demand: the files reach that far. But then one row for an outage next month would make a dead
feed look fresh for a month. Only an entry for that very interval counts: `{}` over the API, or any row.
An operator who sends only offers is taken to say that its loads are unchanged; we keep one date, not three.

**One state, two lists.** `stale` ranks below `partial`, so a dispatch with both kinds of region is `partial`.
The lists beside the state give each kind, the longest that any has lasted, and their load.
