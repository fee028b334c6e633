package region

// The stopping rule. Each region applies it to itself, so the mismatch is
// small enough for those of thousands of regions to add up to under 0.01 MW.
const (
	sensitivePrice      = 1000 // see pricesInDoubt
	doubtlessSlopeScale = 1e-17
)

// Bounds on work and memory.
const (
	KeptRounds = 256 // reports that a region can still be answered on
)
