# Beside a series capacitor, the bus prices did not follow from the published shadow prices

**How it showed.** A pair had a factor of 4,000, and the bus prices that a reader worked out from its shadow price were a cent from the published ones. Plain ratings did the same:
of 1,956 tuned grids that were dispatched without contingencies, 53 were out by over half a cent, and the worst by 4 cents. The published bus prices were right.

**Found by.** A sweep of small grids with a tuned capacitor, under the independent check.

**Cause.** A shadow price had six decimals, and a line that carries 10,000 MW for each MW magnifies its rounding as much.

**Fix.** Such a price now has nine decimals. A pair's does if its factor is above 10. A rating's does if its region states a gain, or its capacitors magnify over 1,000 times. Only the region knows the second, so
others take either rounding of its boundary values. That gives it a choice of half a millionth of a dollar, in a figure that nothing is settled on. A grid without a capacitor is published as before, to the byte.

Those rules missed a pair with a small factor on a line that magnifies, an interface of such lines, and a rating that only another region's capacitors magnify. So the effect is now measured as well.
A central solve works out what errors in the sixth decimals would do to the bus prices of the whole network. If they are magnified a thousand times, it marks every shadow price of the dispatch as one of nine decimals.
A region withholds an ordinary round if six decimals would put one of its own bus prices out by a twentieth of a cent. Of some 4,100 tuned grids under N-1, 98 had been out by over half a cent. None is now.

Nine decimals for every price would be simpler. But a verifier that knows only six, as the outside one does, would then reject every congested dispatch.

**Test.** In `internal/power/coordinator`, `TestAPairWithAFactorOfThousandsHasAShadowPriceThatGivesTheBusPrices`, `TestALineThatMagnifiesTensOfThousandsOfTimesHasAShadowPriceThatGivesTheBusPrices` and
`TestAShadowPriceHasOneEncodingAndAtMostNineDecimals`. In `docs`, `TestEveryReaderTakesAShadowPriceOfNineDecimals`.
For the measured effect, `TestAPairWithASmallFactorOnAResonantLineHasAShadowPriceThatGivesTheBusPrices` and `TestNoTunedGridHasAPairBrokenByItsLastWattsOrAShadowPriceWithTooFewDecimals`.

**Cost.** It is a rule of format 2, with an encoding that was not valid before. A verifier that does not know it rejects a dispatch that has such a price, and any region with a binding line can choose to publish one.
