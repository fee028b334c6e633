# An old folder that bid a sealed interval again was taken for whole

**How it showed.** By reading, and then in tests of the inputs alone. An agent seals an interval, and comes back within it with an older folder. It bids again, and a round uses that bid. A later leader then has the first
seal saved. The agent went on without the inputs that the dispatch was made from.

**Cause.** A loss was found only if the dispatch was of an interval that this disk had not bid. The second bid hid that.

**Fix.** Still open if both bids have loads of the same date. If the dates differ, as they do when the folder is from before that interval's loads, the agent now finds the loss. The date is all that a dispatch says of a region's inputs.
For the rest, the agent would have to store a digest of each result beside its bid before it seals, and compare that. We have not built it.

**Test.** `TestAnOldFolderIsFoundIfTheSavedBidHasAnotherDateThanItsOwn`. `TestAnOldFolderIsFoundIfTheSavedBidHasTheSameDateAsItsOwn` is expected to fail.

**Cost.** None.
