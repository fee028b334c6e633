# A stand-in dropped its priced lines beyond the worst 200

**How it showed.** A region with 321 priced lines fell silent, and 21 of them lost their pairs. Nothing in the dispatch said so.

**Found by.** The review of 582b9f50.

**Cause.** We had [capped a stand-in](../../decisions/floods.md#what-a-stand-in-keeps) at its 200 worst priced lines and 100 others, to spare later solves a flood.

**Fix.** The cap is gone. A stand-in must keep every line that has a priced pair, and every replica checks that.

**Test.** `TestAnAbsentRegionKeepsEveryPairThatHadAPrice` in `internal/lab/sim`. `TestAStandInKeepsEveryOneOfThousandsOfPricedLines` in `internal/power/coordinator` replaces the test that asserted the cap.

**Cost.** On Westmark, an interval without a region whose every line was full took 30.5 simulated seconds for 23.3 on 1 Mbit/s, and 20.9 for 15.0 on 10. Regions of over 1,525 lines were not tried. It is a rule of format 2.
