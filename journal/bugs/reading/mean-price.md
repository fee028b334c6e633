# With negative loads, the mean price lay outside all prices

**How it showed.** A region had 510 MW of load at $80, and a DC link that landed 500 MW at $20, entered as a negative load. Its mean price was $3,080. The `Energy` part of exported prices is the same mean, for the whole pool.

**Found by.** The review of 582b9f50.

**Cause.** The mean was the loads' payment over the net load, and with loads of both signs that is no average.

**Fix.** A dispatch does not publish each bus's load, so the negative ones cannot be left out. If the quotient lies beyond all the prices, the plain mean of the buses' prices is given,
as it already was for a region without load. A quotient that lies among them is given as before, negative weights and all.

**Test.** `TestAMeanPriceLiesAmongThePricesThoughLoadsAreNegative` and `TestRoundingDoesNotTakeTheWeightsOutOfAMeanPrice`.

**Cost.** None. The mean is not signed, and nothing is settled on it.
