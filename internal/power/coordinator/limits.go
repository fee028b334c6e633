package coordinator

// When a central solve gives up, and how the time that is left is shared.
const (
	maxCentralRounds = 200
	centralBidRounds = 25
	centralWindow    = 1.0 // $/MWh
	// A central solve gets one part in so many of the time that is left, if some region
	// could be left out for its failure. That is less than a leader may go without a round.
	unfitParts = 8
	// An ordinary round gets one part in so many, and then asks for the central solve while there is time for that.
	roundParts = 4
)

// Bounds on Progress.
const (
	maxLead       = 8   // rounds that are worth sending ahead of the slowest region's answer
	trackedRounds = 256 // rounds that Progress remembers
)
