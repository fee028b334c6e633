package market

// Runaway prices.
const (
	ceilingStep = 30
)

// Bids.
const (

	// An auction does the work of many ADMM rounds, and may use a few of their budgets. Honest
	// ones take up to one iteration for each offer, or three if the leader knows no earlier multipliers.
	auctionBudgets = 4
	maxAuctionWork = 1.2e10 // about five seconds
)

// An auction's easier markets and its sprints. These only affect how soon it finds its answer.
const (
	// Most auctions with pairs end within directWork, a tenth of a second, and easier markets would only slow those down.
	directWork = 2.4e8
)

// The stages of an interval (see fallback.go), and when the last gives up. Under plain ADMM the clock
// starts at 0. Otherwise it starts at BidStep, or ColdSteps before that if the regions know no prices.
const (

	// Absurd reports can overload every line at once, and make a market very slow to
	// clear. An ordinary round gives up after a second or two on a grid of 500 boundary
	// buses, which is hundreds of times the work of a congested one.
	roundWorkPerBus = 1e6
	leastBuses      = 500
	MaxDualWork     = 2e10 // multiplications in a round of a central solve: some seconds
)
