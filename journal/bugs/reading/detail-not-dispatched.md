# "My region" showed inputs other than those that were dispatched

**How it showed.** A feed kept only the next interval in its file, and the agent restarted. The page showed 8.37 MW beside the price of a bus that had been
dispatched on 28.37. The set points were right.

**Found by.** The review of 582b9f50.

**Cause.** After a restart the inputs of the dispatch in force were worked out from the files as they then stood.

**Fix.** They are read from the stored bid.

**Test.** `TestMyRegionShowsWhatWasDispatchedAfterARestart` and `TestWhatWasUsedOutlastsARestartAndATrimmedFile`.

**Cost.** The store holds two bids. If the disk has lost them, the page is still worked out from today's inputs, beside the problem that it shows.
