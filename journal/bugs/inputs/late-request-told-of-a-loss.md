# A late request was told that loads had been lost

**How it showed.** A feed repeated a request with `?after=` once a later interval had been bid. It got 412, with the words that those loads had been removed and that the region sat out. Neither was true.
A repeat should get 204, and other data 409.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [The cure that tells feeds of a loss](../reading/after-is-silent.md) asked which lists were awaited in the request's own interval. The loads of a past interval are always older than those last bid.

**Fix.** It asks about the next interval to open, if that is later.

**Test.** `TestALateRequestWithAfterIsNotToldOfALoss`.

**Cost.** None.
