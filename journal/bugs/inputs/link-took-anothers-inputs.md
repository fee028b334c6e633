# A new link took the inputs of the one whose number it got

**How it showed.** A link was out of service. A new one was put first in the case, and the old one was scheduled at 100 MW.

**Found by.** A test of the inputs, on real processes.

**Cause.** Only generators and branches had an identity beside their numbers.

**Fix.** Links, interfaces, products and zones have one too. The region sits out if a number for which it holds inputs passes to other equipment.

**Test.** `TestNoLinkOrInterfaceTakesAnothersInputsWithItsNumber`.

**Cost.** Two links with the same ends cannot be told apart.
