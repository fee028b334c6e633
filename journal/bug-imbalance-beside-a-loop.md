# An island's last watts overloaded a line beside a capacitor

**How it showed.** A region had a loop that magnified some thousands of times. The outside judge found one of its lines 0.013 or 0.022 MW over its rating, and nothing was listed. In another pool it was 0.011 MW, while a different region was absent.

**Found by.** A tester, on real processes.

**Cause.** An island may be out of balance by a few watts, so that its price is unique. Our checks take those watts up at the end of a tie, which is [our slack bus](../docs/model.md), and by that rule each of these dispatches was right.
The judge takes them up at the island's first bus. If that bus is on the loop, the watts are magnified on their way between the two.

**Fix.** Still open while a region is absent, and [for pairs and interfaces](bug-imbalance-on-pairs-and-interfaces.md). With every region present, the central solve now checks the ratings and interfaces with the first bus as the slack bus too, and leaves out the region that magnifies if one is passed by 0.01 MW.
A region whose line is full by its normal rating, and carries over 1,000 times what is put in at its own first bus, signs no ordinary round, so the interval ends in that solve. A full interface does not send it there. Of 954 dispatches of tuned grids with normal ratings only, 37 were wrong by the first bus. None is now.

An absence widens the imbalance to 25 W, and a long chain of them to 500 W. The check counts only the first 5 W. With more, any region could have the owner of a modest capacitor left out, merely by staying away.
A real cure would keep an island in balance while its limits give way, and we have not tried one.

We also tried the check with every bus as the slack bus. Of 480 dispatches, 45 were wrong by some bus, and 19 of those by the first. That check left none wrong, but it left a region out of 56, most of which were right both by our rule and by the judge's.

**Test.** `TestAnIslandsLastWattsOverloadNoLineBesideACapacitorIfItsFirstBusTakesThemUp`. `TestTheWattsThatAnAbsenceAddsToAnIslandsImbalanceOverloadNoLineBesideACapacitor` is expected to fail.

**Cost.** A region is left out of 44 of those 954, which is seven more than were wrong. If that is a pool's first interval, it is refused. A region could also be left out [for the central solve's own error](bug-central-solve-fails-on-a-sensitive-line.md), where an ordinary round was right. A region with such a line takes some twenty rounds, and its pool then discloses its data to the replicas. It is a rule of format 2.
