package admm

// Bounds on the size of a message.
const (
	maxRegions       = 1 << 16
	maxID            = 1<<31 - 1
	maxEntries       = 1 << 20 // buses or generators in one region
	maxBoundaryBuses = 1 << 13
	maxLinks         = 1 << 20
	maxTies          = 1 << 15
	maxWatched       = 1 << 11
	maxGuards        = 1 << 17
	maxCauseBytes    = 1000
)

// Bounds on the numbers in a message. They are far beyond any grid, and serve
// to keep every product that the solver forms finite.
const (
	maxMW       = 1e7
	maxMWPerRad = 1e12
	maxBaseMW   = 1e18 // a supply line's intercept grows with runaway prices
	maxSlope    = 1e9
	maxPrice    = 1e16
	maxAngle    = 1e18
	maxMoney    = 1e60
)

// The stopping rule. Each region applies it to itself, so the mismatch is
// small enough for those of thousands of regions to add up to under 0.01 MW.
const (
	settledMismatchMW = 1e-6
	settledOverloadMW = 1e-4
	settledPrice      = 1e-6 // $/MWh, up to ordinaryPrice
	ordinaryPrice     = 100  // above it, slopes are capped lower, so prices settle less finely:
	maxPriceLeeway    = 30   // by up to this factor
)

// An absent region's outputs are fixed, and may pin a line at its limit or be
// all that feeds an island. The last dispatch met those only within the
// stopping rule, so they must give a little, or the next would be infeasible.
const (
	relaxedLineMW   = 1e-3
	relaxedIslandMW = 2e-5
	idleIslandMW    = 2e-7 // the imbalance allowed in any island where nothing can move
	maxInheritedMW  = 3e-3 // a stand-in forgives an overload that it was left with, up to this
)

// Runaway prices.
const (
	probePrice    = 1e5  // from here on, regions help to look for a proof of infeasibility
	maxMultiplier = 1e11 // see market.ceiling
	ceilingStep   = 30
	provenMissMW  = 1e-6 // a smaller miss could be rounding
)

// Bounds on work and memory.
const (
	keptRounds    = 64   // reports that a region can still be answered on
	trackedRounds = 256  // rounds that Progress remembers
	maxPasses     = 100  // over all limits, in one solve
	rowsPerPass   = 100  // limits that a pass adds to the working set
	maxWorkingSet = 4000 // limits
	maxWorkers    = 8
)

// lineSlackMW is how far every line's limit gives way.
func lineSlackMW(relaxed bool) float64 {
	if relaxed {
		return relaxedLineMW
	}
	return 0
}

// islandSlackMW is the imbalance allowed in an island where nothing can move.
func islandSlackMW(relaxed bool) float64 {
	if relaxed {
		return relaxedIslandMW
	}
	return idleIslandMW
}
