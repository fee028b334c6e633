# `tieline solve` saved a dispatch that overloaded a loop of cancelling lines

**How it showed.** A capacitor all but cancelled the line beside it, on the only way between two boundary buses. The published outputs put 70.12 MW on a rating of 70, and no overload was listed.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Each MW across the region drove 270,000 round the two, which magnified the last decimal of an output. A region checks its lines at the scheduled angles, which do not have that rounding. A real pool takes no result from a region whose lines magnify so much, and a central solve looks for it too. But `tieline solve` made neither check when bids ended the interval.

**Fix.** It now refuses a result whose lines that have a price would carry over 10,000 times the power that crosses their region. We tuned a line inside a region to gains of 1,000 to 10¹⁰ in 223 random workloads. The outside judge failed 92, mostly because it could not solve them itself. Among those, only this one had a saved dispatch that broke a line's rating, with the spare watts taken out at our slack bus. We did not look at interfaces in that way.

**Test.** `TestTheLastDecimalOfAnOutputOverloadsNoLoopInsideARegion` in `internal/offline/solve`.

**Cost.** Such an interval is refused. That includes some whose answer would have been right: of 143 workloads tuned to gains of 5,000 to 10⁶, one now has its four intervals refused, which the outside judge had passed. A real pool took no result from that region before, either.
