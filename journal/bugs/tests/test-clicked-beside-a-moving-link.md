# A test of the console could miss a link on a page that was changing

**How it showed.** On two busy cores, the test of a live pool once clicked the link to an incident, and the page stayed where it was.

**Found by.** A run of `go test ./...` on a fresh clone.

**Cause.** Chromium measures an element and clicks there in separate calls. The click came just after one interval was shown, and before the next opened. We infer that the page moved in between, perhaps for a banner, and have not made it happen again.

**Fix.** That test now finds the link, sees that nothing covers it, and clicks it in one step. The tests of pages that stand still keep the real mouse.

**Test.** `TestWatchesALivePoolSaveADispatchAndCatchALiar`.

**Cost.** That test can no longer see a click that is lost to a new drawing. A second reader thinks that one can be, since each new interval replaces the links of that table. We have not staged it.
