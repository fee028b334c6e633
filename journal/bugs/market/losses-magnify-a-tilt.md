# Losses can magnify a tilt into cents of a price

**How it showed.** In one of 1,600 random markets a price was $0.087/MWh from the judge's. Shrunk to five buses, it is $0.026 off. An earlier market was $0.01 off.

Of 1,000 more, one was $0.12 off. It too has losses and a full line, and was not traced.

**Found by.** Tests of random markets against the judge.

**Cause.** A full line pins an island's losses, since the bus behind it takes a share of them. A free link then sets the price of energy through a slope of 0.0017.
Its tilt so becomes $0.00076, and the bus with 3% of the losses has 35 times that. The take-back untilts prices only if a rising offer or an equal share is off, and here none is.

**Fix.** Still open. We tried to untilt every take-back, and all three markets kept their errors. Why that leaves this tilt in was not traced.
The tilt's prices would have to travel apart from the market's, as [equal shares](central-solve-leaves-other-watts.md) also need.

**Test.** `TestLossesDoNotMagnifyALinksTiltIntoAPrice` is expected to fail.
