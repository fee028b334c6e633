# A correction counted a link's running cost as a gain

**How it showed.** Opening a link of 60 MW at $20/MWh showed gains of $155.67, where the pool saves $55.67.

**Found by.** A test of disputes.

**Cause.** The gains were net of the costs of units and reserve only.

**Fix.** A region's rent is net of the cost of the links that start in it.

**Test.** `TestTheGainsAddUpToTheFallInCostWhenALinkHasOne`.

**Cost.** None.
