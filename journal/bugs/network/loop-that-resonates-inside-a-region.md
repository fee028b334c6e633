# A loop that resonated inside a region overloaded a line in silence

**How it showed.** We drew 20,000 small grids without contingencies, and tuned one capacitor in each. In 28 the published outputs put a line from 0.01 to 0.3 MW over its limit, and nothing was listed. In each, 1 MW between two buses drove over 18,000 through some line.

**Found by.** A sweep of small grids with a tuned capacitor, under the independent check.

**Cause.** The bound of 1,000 goes by the equivalents. A capacitor inside a region also magnifies the rounding of an output on its way to the boundary, and a flow on its way in. Each region checked its lines with its boundary held, so nobody saw the product.
A [region's stated gain](two-loops-that-multiply.md) bounds the second of those, but not the first. With that bound alone, one of 6,000 such grids still had a line 0.03 MW over.

**Fix.** If a tie or a monitored line carries over 100 MW of 1 MW sent between two boundary buses, the leader asks for the central solve, and no witness countersigns an ordinary round. That solve has the whole network,
and works out how far the rounding moves each flow. If that is over 0.008 MW for one that is at its limit, it leaves out the region whose rounding did most, or the line's own if its capacitors magnify more.
At first that went by a trial with each region's boundary held, which misses two lines that cancel between boundary buses. A review showed that such a region could have a neighbour with any capacitor left out in its place. It now goes by what the line really carries. None of the 20,000 then had a flow wrong,
with every region present or with one absent. An absent region's lines are not checked so. They are its own word, and a liar could otherwise have others left out for as long as it stayed away.

**Test.** `TestALoopThatResonatesInsideARegionOverloadsNoLineInSilence`, `TestARegionWhoseLinesMagnifyANeighboursRoundingIsTheOneThatIsLeftOut` and `TestNoWitnessCountersignsAnOrdinaryRoundWithAVerySensitiveLimit` in `internal/power/coordinator`.

**Cost.** Such a pool's regions disclose their data to the replicas, and a region that would have had a wrong answer is left out instead. A region that has [tuned a loop](line-tuned-to-a-neighbours-switching.md) to just within the bound might bring that upon a neighbour. In a pool with a capacitor, each round takes two more solves of the equivalents. It is a rule of format 2.
