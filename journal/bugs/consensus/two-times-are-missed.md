# Two promised times are missed (open)

**How it showed.** At 400 agents a round's signatures take 21.5 ms, against a limit of 5. And under load, 3 of 35 starts on an empty disk took over the 2 s in which a region should be back.

**Found by.** [A trace of a round](../../decisions/critical-path.md), and [a check of the promises](../../reviews/promises-format-3.md).

**Cause.** The trace has the parts of the first. The second is not traced.

**Test.** None, since tests assert no timings. [The manual](../../../docs/performance.md) has the other misses.
