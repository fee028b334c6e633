# A new link took the inputs of the one whose number it got

**How it showed.** A link was out of service. A new one was put first in the case, and the old one was scheduled at 100 MW.

**Found by.** A test of the inputs, on real processes.

**Cause.** Only generators and branches had an identity beside their numbers.

**Fix.** Links, interfaces, products and zones have one too. The region sits out if a number for which it holds inputs passes to other equipment.
Links with the same ends, and unnamed circuits or units in one place, are told apart by their figures when a case gains or loses rows.

**Test.** `TestNoLinkOrInterfaceTakesAnothersInputsWithItsNumber` and `TestNoInputPassesBetweenThingsInOnePlaceThatHaveNoNames`.

**Cost.** Such twins still go by number if they are alike in every figure, or if their figures change as their numbers do. Nothing else in the files tells them apart.
