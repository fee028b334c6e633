package market

// ceilingStep is how many times the last largest multiplier a new one may be: see Problem.
const ceilingStep = 30

const (
	// An auction does the work of many ADMM rounds, and may use a few of their budgets. Honest
	// ones take up to one iteration for each offer, or three if the leader knows no earlier multipliers.
	auctionBudgets = 4
	maxAuctionWork = 1.2e10 // about five seconds
)

// Most auctions with pairs end within directWork, a tenth of a second, and easier markets would only slow those down.
const directWork = 2.4e8

const (
	// Absurd reports can overload every line at once, and make a market very slow to
	// clear. An ordinary round gives up after a second or two on a grid of 500 boundary
	// buses, which is hundreds of times the work of a congested one.
	roundWorkPerBus = 1e6
	leastBuses      = 500
	MaxDualWork     = 2e10 // multiplications in a round of a central solve: some seconds
)
