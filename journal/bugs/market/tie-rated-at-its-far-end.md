# A tie that only its To end rated was not counted as watched

**How it showed.** N-1 held it to that rating, but `watched_branches` left it out.

**Found by.** [A review of the format](../../reviews/review-format.md).

**Cause.** The From end counts a tie, and does not know the other's rating when it signs its result.

**Fix.** In format 4 a closing round tells it, in `IslandTie.RatedOnlyAtTo`. Witnesses and both ends check that.

**Test.** `TestATieIsCountedAsWatchedOnceWhicheverEndRatesIt`.

**Cost.** One byte for such a tie.
