# An old folder that bid a sealed interval again was taken for whole

**How it showed.** By reading, and then in tests of the inputs alone. An agent seals an interval, and comes back within it with an older folder. It bids again, and a round uses that bid. A later leader then has the first
seal saved. The agent went on without the inputs that the dispatch was made from.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A loss was found only if the dispatch was of an interval that this disk had not bid. The second bid hid that, unless its loads were of another date than the first's.

**Fix.** Two bids can differ only if the inputs changed after the copy was made, and [the replicas have a note](lost-before-any-bid.md) of each change. That holds even for one which was stored while they were out of reach,
since the agent sends its note ahead of the bid, and a replica stores it with its next write. So the old folder is found before it can bid again, and the region sits out.

**Test.** `TestAnOldFolderIsFoundIfTheSavedBidHasTheSameDateAsItsOwn`, now on a whole pool, and `TestAnOldFolderIsFoundIfTheSavedBidHasAnotherDateThanItsOwn`.
`TestAnOldFolderDoesNotBidAnOpenIntervalAgain` and `TestANoteLeavesAheadOfTheBidThatIsMadeFromItsInputs` show the two steps of the fix.

**Cost.** None beyond that of the notes.
