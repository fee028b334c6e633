# A receiver counted offers of reserve as shift factors, and turned an honest report down (R34)

**How it showed.** In a storm at 70,000 buses, `solve` [refused a feasible interval](../../decisions/hard-days.md#a-refusal-on-the-worst-day): "an abridged report does not fit the report that it adds to".

**Found by.** Judging the worst day on a new seed.

**Cause.** A report may have 33 million shift factors. Its region counts those that it has. The receiver multiplied offers by columns, in two places.
An offer of reserve injects nothing and has no shift factors, so a region with thousands of those passed its own bound and not the receiver's.

**Fix.** One of those counts was needless, and has gone. The other leaves such offers out. Every other bound on a report was then set beside what its sender checks:

| bound | finding |
| --- | --- |
| the width of an aggregate or an intake | Decoding allowed 10,240 columns, and a valid report has up to 16,384. That takes over 2,048 boundary buses, which open breakers can make. It now allows as many. |
| a report's frame | It grew with ties times lines, and generators times lines. A region of 40,000 buses with few of either had 5 MB, which its result alone can fill. It now grows with the equipment too. |
| bids for each bus | Two were allowed, and a gateway can have four. Only a region without generators could pass that. |
| offers, aggregates, monitored lines, entries, effects, a note's lines | The region runs the receiver's `ValidateShape` on each report before it sends it. |
| a mesh's work, entries and shares | The region asks the same `slight` before it sends one. |
| bytes and memory once restored | The region keeps to three quarters of the frame, and leaves the rest to its result. |

The first three were found by reading, and no run has shown them. `solve` now saves all four intervals of that seed, and `judge-large` passes them.

**Tests.** `TestAValidReportAtTheBoundsArrivesWholeAndAbridged` and `TestAnAggregateAndAnIntakeMayBeAsWideAsAValidReport` in `internal/power/model`.
`TestAFrameHasRoomForTheResultOfAVeryLargeRegionWithOneTie` in `internal/protocol/limits`.
