# An agent that had never run was told that it might have lost inputs

**How it showed.** A member had not yet started its agent, and the pool changed its deadline. At its first start the agent said that its disk might have lost inputs, and waited for every list.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [An undispatched region is doubted](../consensus/undispatched-forgets.md) because an amendment may have let its stand-in lapse. Any amendment counted, even one that only changed a key.

**Fix.** Only an amendment that changes the market, the set of regions or a region's equipment counts. If there has been none since the region joined, it has never taken part, and has lost nothing that it bid.

**Test.** `TestAnAgentThatStartsLateHasLostNothingThoughThePoolWasAmended`. `TestALossIsFoundThoughThePoolWasAmendedAgain` shows that a harmless amendment hides no earlier one.

**Cost.** None. An agent that misses an amendment of the other kind [was still doubted](whole-disk-doubted.md), until the replicas could vouch for it.
