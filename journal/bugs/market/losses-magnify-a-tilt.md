# Losses could magnify a tilt into cents of a price

**How it showed.** In one of 1,600 random markets a price was $0.087/MWh from the judge's. Shrunk to five buses, it is $0.026 off. An earlier market was $0.01 off.

Of 1,000 more, one was $0.12 off. It too has losses and a full line, and was not traced.

**Found by.** Tests of random markets against the judge.

**Cause.** A full line pins an island's losses, since the bus behind it takes a share of them. A free link then sets the price of energy through a slope of 0.0017.
Its tilt so becomes $0.00076, and the bus with 3% of the losses has 35 times that. The take-back untilted prices only if a rising offer or an equal share was off, and here none is.
To untilt every take-back did not help at first. The same slope magnifies the line's relaxation, so the link goes back by 0.26 MW, and an untilted take-back allowed it 0.06.

**Fix.** Under format 4 every take-back is untilted if it can be, and [its tilted prices](../../decisions/equal-shares.md#a-second-vector) call for such a move.
The tilt stays in if no untilted take-back passes, as [beside offers that cannot be evened](central-solve-leaves-other-watts.md#what-is-left).

**Test.** `TestLossesDoNotMagnifyALinksTiltIntoAPrice`

**Cost.** A take-back takes about four solves of its equations in the place of one.
