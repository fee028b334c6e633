package admm

// Bounds on the size of a message.
const (
	maxRegions       = 1 << 16
	maxID            = 1<<31 - 1
	maxEntries       = 1 << 20 // buses or generators in one region
	maxBoundaryBuses = 1 << 13
	maxKeptInside    = 32 // see linkedWithoutTies
	maxLinks         = 1 << 20
	maxTies          = 1 << 15
	maxWatched       = 1 << 11
	maxGuards        = 1 << 17
	maxBids          = 1 << 14
	maxFootprints    = 1 << 21 // numbers in all of a report's bids
	maxCauseBytes    = 1000
)

// Bounds on the numbers in a message. They are far beyond any grid, and serve
// to keep every product that the solver forms finite.
const (
	maxMW            = 1e7
	maxUnitMW        = 9.5e8 // a shortage may be as large as a region's whole load
	maxMWPerRad      = 1e12
	maxStiffMWPerRad = 1e22 // thousands of closed breakers in parallel
	maxBaseMW        = 1e13 // a supply line's intercept grows with runaway prices
	maxSlope         = 1e7
	maxPrice         = 1e16
	maxAngle         = 1e18
	maxMoney         = 1e60
)

// The stopping rule. Each region applies it to itself, so the mismatch is
// small enough for those of thousands of regions to add up to under 0.01 MW.
const (
	settledMismatchMW = 1e-6
	unitsPerShare     = 20   // a region with more sources is allowed more, in proportion
	settledOverloadMW = 1e-6 // far less than spreadMW, so that a region sees for itself which lines bind
	settledPrice      = 1e-6 // $/MWh, up to ordinaryPrice
	ordinaryPrice     = 100  // above it, slopes are capped lower, so prices settle less finely:
	maxPriceLeeway    = 30   // by up to this factor
	sensitivePrice    = 1000 // see pricesInDoubt
	doubtlessEps      = 1e-17
)

// Limits always give way a little, so that prices are unique: see slack.go. Ten times as much
// moves some unique prices of a congested grid by two cents.
const (
	slackMW  = 5e-6
	spreadMW = 1e-5
)

// An island's injections are added up to within summedMW at each piece of a region, and a share of the terms'
// sizes for the order of the additions. Thousands of those together are far less than the island's slack.
const (
	summedMW    = 1e-10
	summedShare = 1e-14
)

// An absent region's outputs are fixed, and may pin a line at its limit or be
// all that feeds an island. The dispatch that it left met those only within the
// stopping rule, so they must give a little more than they did then, or the
// next dispatch would be infeasible.
const (
	slackStepMW = 2.5e-4
	maxSlackMW  = 5e-3 // reached only by a chain of 20 overlapping absences
	islandShare = 0.1  // of the slack, by which an island may be out of balance
)

// Runaway prices.
const (
	probePrice        = 1e5  // from here on, regions help to look for a proof of infeasibility
	maxMultiplier     = 1e11 // see market.ceiling
	maxPublishedPrice = 5e8  // a dispatch has room for only 15 digits
	ceilingStep       = 30
	provenMissMW      = 1e-6 // a smaller miss could be rounding
)

// Bids.
const (
	// Every offer is taken to rise by at least this many $/MWh over its range (or over
	// neutralMW, if that is less). Equal offers then run at equal shares of their ranges, and
	// no price moves by more than the stopping rule has always allowed.
	tieRise = 2 * settledPrice

	// An auction does the work of many plain rounds, and may use a few of their budgets. Honest
	// ones take up to one iteration for each offer, or three if the leader knows no earlier multipliers.
	auctionBudgets     = 4
	maxAuctionWork     = 1.2e10 // about five seconds
	iterationsPerOffer = 6
	leastIterations    = 300
	auctionPasses      = 4
	flatRise           = 100 * tieRise // see search
	rowsPerAdmission   = 30
	luckyGuesses       = 20 // see search
	maxStalls          = 6  // iterations in a row that gain nothing
	// Rows that no marginal offer moves, or that depend on others, would make an auction's
	// factor singular. Its diagonal gets a share of the steepest slope, just over rounding.
	dampingShare = 1e-14
	leastDamping = 1e-7
)

// An auction's easier markets and its sprints. These only affect how soon it finds its answer.
const (
	// Most auctions with pairs end within directWork, a tenth of a second, and easier markets would only slow those down.
	directWork = 2.4e8
	// The first width is in $/MWh. It is ordinaryWidth where offers lie close together.
	ordinaryWidth = 1
	widestWidth   = 10
	widthRatio    = 10
	lastWidth     = 2e-4
	softMW        = 100  // a larger offer spans the width with each so many MW
	roomShare     = 0.99 // of its way to zero that a predicted step may take a multiplier
	leastParkedMW = 0.1  // see park

	listedNearest   = 1500 // offers; anything from 1,000 to 2,500 is about as fast
	listedAtOnce    = 1000
	gapStride       = 7    // every so many offers are sampled to find the nearest
	nearMoves       = 2    // see moveUnlisted; under 1, it would miss offers that are taken
	multiplierShare = 0.02 // of a multiplier's move that unlisted offers' prices are presumed to follow
	radiusShrink    = 0.8
	sprintStalls    = 3
)

// The stages of an interval (see fallback.go), and when the last gives up. Under plain ADMM the clock
// starts at 0. Otherwise it starts at bidStep, or coldSteps before that if the regions know no prices.
const (
	coldSteps   = 6
	bidStep     = 50           // plain rounds take 5 to 25 steps, and more with stepped offers
	centralStep = bidStep + 11 // bids take 1 to 5

	maxCentralRounds = 200
	centralBidRounds = 25
	centralWindow    = 1.0 // $/MWh
	maxCentralWork   = 2 * maxDualWork
	// A central solve gets one part in so many of the time that is left, if some region
	// could be left out for its failure. That is less than a leader may go without a round.
	unfitParts = 8
	// An ordinary round gets one part in so many, and then asks for the central solve while there is time for that.
	roundParts = 4

	// Absurd reports can overload every line at once, and make a market very slow to
	// clear. An ordinary round gives up after a second or two on a grid of 500 boundary
	// buses, which is hundreds of times the work of a congested one.
	roundWorkPerBus = 1e6
	leastBuses      = 500
	maxDualWork     = 2e10 // multiplications in a round of a central solve: some seconds
)

// Bounds on work and memory.
const (
	maxLead       = 8    // rounds that are worth sending ahead of the slowest region's answer
	keptRounds    = 256  // reports that a region can still be answered on
	trackedRounds = 256  // rounds that Progress remembers
	maxPasses     = 100  // over all limits, in one solve
	rowsPerPass   = 100  // limits that a pass adds to the working set
	maxWorkingSet = 4000 // limits
	maxWorkers    = 8
)
