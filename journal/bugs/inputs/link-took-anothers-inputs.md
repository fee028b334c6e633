# A new link took the inputs of the one whose number it got

**How it showed.** A link was out of service. A new one was put first in the case, and the old one was scheduled at 100 MW.

**Found by.** A test of the inputs, on real processes.

**Cause.** Only generators and branches had an identity beside their numbers.

**Fix.** Links, interfaces, products and zones have one too. The region sits out if a number for which it holds inputs passes to other equipment.
Links with the same ends, and unnamed circuits or units in one place, are told apart by their figures when a case gains or loses rows.

**Test.** `TestNoLinkOrInterfaceTakesAnothersInputsWithItsNumber` and `TestNoInputPassesBetweenThingsInOnePlaceThatHaveNoNames`.

**Cost.** Twins whose figures do not tell them apart count as renumbered once their place loses a number, or gains one in between: `TestNoInputPassesBetweenTwinsThatAreAlikeInEveryFigure`.
One that is put in just before its like leaves the same file as one that is added last. To doubt that would keep out every region that follows the procedure, so `TestATwinThatIsPutInFirstTakesNoInputOfItsLike` is expected to fail.
