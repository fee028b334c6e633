package region

// When a small mismatch could still show in the prices.
const (
	sensitivePrice      = 1000 // see pricesInDoubt
	doubtlessSlopeScale = 1e-17
)

// KeptRounds bounds the states that a region holds.
const KeptRounds = 256 // reports that a region can still be answered on
