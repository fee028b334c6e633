# Equal amounts were all rounded the same way, which overloaded lines in silence

**How it showed.** A region had a hundred equal units, and another region had a series capacitor that magnified 431 times. A tie was 0.013 MW over its emergency rating after an outage that was published as checked,
and 0.21 MW over with a thousand units. While the first region was held, the tie was up to 0.03 MW over its normal rating. Nothing was listed.

The same rounding left honest regions out. One with 41 equal units and no capacitor was blamed for a full tie on another's loop, in every interval. With no capacitor anywhere,
so was one in which 701 equal loads shared a shortage behind one full line.

**Found by.** A tester, on real processes.

**Cause.** Each amount went to its nearest watt. Equal units, and equal loads that share a shortage, have equal amounts, so their errors added up to tens or hundreds of watts. The bounds on capacitors assume a few watts.
The [check in the central solve](../network/loop-that-resonates-inside-a-region.md) sees no pair and no absent region's rounding, and can only leave a region out.

**Fix.** A region now rounds some amounts to the watt on their other side, so that the errors cancel: at each bus, and from bus to bus along its lines. So its rounding adds up to about a watt, but for the amounts that are described below.
The rule is fixed, and an answer to a central solve is held to it. A proof of format 1 is still judged by the old rule.

At first, an amount that was within a hundredth of a watt of a whole one was never moved away. [Thousands of those still added up](equal-amounts-near-a-whole-watt.md), which has since been mended.

**Test.** `TestTheRoundingOfEqualUnitsBreaksNoPairBesideACapacitor`, `TestTheRoundingOfAHeldRegionsEqualUnitsOverloadsNoTie`, `TestARegionWithEqualUnitsIsNotLeftOutForAnothersCapacitor`,
`TestARegionIsNotLeftOutForTheRoundingOfAShortageThatItsEqualLoadsShare` and `TestOutputsThatAllGoToTheirNearestWattFollowOnlyInFormat1` in `internal/power/coordinator`.

**Cost.** Equal units may be published a watt apart. A unit whose limit has more than six decimals may be up to a watt beyond it, where that was half a watt. It is a rule of format 2.
