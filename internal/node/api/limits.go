package api

import "time"

// Whatever clients ask, these bound what the API takes from its replica.
const (
	// cachedOutcomes covers the newest outcomes and the dispatch in force.
	cachedOutcomes = 4
	// cachedGlances is a week of summaries, at about 2 kB each.
	cachedGlances = 7 * maxSpan
	// cachedExcerptBytes is a day of 9,000 buses, in whichever regions are being read.
	cachedExcerptBytes = 128 << 20

	// maxOutcomes and maxPageBytes end a page of history.
	maxOutcomes  = 100
	maxPageBytes = 32 << 20
	// amendmentsPageBytes ends a page of amendments, unless it has only one. It is less than the
	// values that a client parses, so a page is readable even if its names are all commas.
	amendmentsPageBytes = 1 << 19
	// maxSpan is the most intervals in any other range: a day's.
	maxSpan = 288
	// maxStatementSpan is 32 days, which covers any month.
	maxStatementSpan = 32 * maxSpan
	// defaultSummaries is how many of the newest are listed if no range is given.
	defaultSummaries = 48

	maxAmendmentBytes = 8 << 20

	maxWait     = time.Minute
	syncTimeout = 2 * time.Second
	// spreadTimeout is how long an amendment has to reach a majority. Replicas whose keys it changes must link again.
	spreadTimeout = 10 * time.Second
	// mirrorAsksEvery is how often a mirror asks the replicas, while a request waits for an interval.
	mirrorAsksEvery = 250 * time.Millisecond
	// keepAlive is how often an idle stream shows that it is still there.
	keepAlive = 15 * time.Second
)
