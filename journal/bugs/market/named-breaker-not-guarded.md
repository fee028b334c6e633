# A named contingency that opened a breaker was not guarded against

**How it showed.** A line was 100 MW over after the loss, with no violation listed. Of 600 random markets with breakers and named contingencies, 65 had one that was unchecked.

**Found by.** A test of random markets against the judge.

**Cause.** About 10⁻¹⁵ of a transfer goes round a breaker, and `newTrip` gave up at a pivot under 10⁻¹⁰.

**Fix.** In format 4 a trip that opens a stiff branch is worked out to 32 digits (`wide_trip.go`). Every branch is searched for it, since the bounds on reach have too few digits.

That alone left one of 384 random grids with a factor that was out by 0.0005. Three breakers opened at one bus, in a loop of breakers across a border. Their terms cancel, and the gains magnified what rounding left.
So a stiff member also states `FineTerms`. Then 568 grids passed at each of two reactances.

**Test.** `TestNamedContingenciesThatOpenBreakersAreGuardedAgainst`.

**Cost.** Such a contingency is shown to every region, and takes a column of factors for each member, as one that loses a unit does. That was not measured on a large pool.
