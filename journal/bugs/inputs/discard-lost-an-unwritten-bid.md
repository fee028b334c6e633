# Discarding the inputs lost the last bid

**How it showed.** An agent died before it wrote a bid down, and started on a file that its inputs did not fit. After they were discarded, that interval got 410.

**Found by.** The random test of an amended agent.

**Cause.** The write that saved the bid did not say that its interval had passed, so no search of the history looked there.

**Fix.** It says so.

**Test.** `TestDiscardingTheInputsKeepsABidThatTheLastRunNeverWroteDown`.

**Cost.** None.
