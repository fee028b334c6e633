# `detail` showed the base case as what was bid

**How it showed.** Just after a start it had 508 MW of load for a dispatch of 536, with no `bid_lost`.

**Found by.** A test of the clients.

**Cause.** The figures came from the agent's last published state, and `bid_lost` from the store, which had read its vault meanwhile.

**Fix.** Both come from one lookup, which holds the bid to the saved commitment.

**Test.** `TestTheBaseCaseIsNeverShownAsWhatWasBid`.

**Cost.** None.
