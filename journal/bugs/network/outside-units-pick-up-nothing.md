# The outside's units picked up no part of a lost one

**How it showed.** A neighbour had 95% of the capacity, behind a line of 300 MW. A unit that may be lost ran at 500 MW. After its loss the line carried 475 MW, and nothing was listed.

**Found by.** A test of pools beside outside networks.

**Cause.** The reduction dropped the outside's units, and their `pmax` with them.

**Fix.** Each gateway has an equivalent unit, with the capacity that the Ward reduction folds onto it. It is a generator, so offers change it, and no encoding or check is new.
A capacity on the bus would have needed a new input, a new field in disclosures, and an exception in the check of capacities.

**Test.** `TestAPoolBesideAnOutsideNetworkIsDispatchedAsTheWholeGridWouldBe` and `TestNoUnitIsLostBesideANegativeCapacity`.

**Cost.** A dispatch lists those units, at 0 MW. An older region's file must be cut again. A pool in which negative reactances fold a negative capacity onto a gateway can lose no unit.
