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
