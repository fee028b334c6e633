// Package barrier is the optimiser that lost to internal/power/admm; ../barrier.md
// says why. It is a barrier augmented Lagrangian with a Newton coordinator, and
// section 4 of ../optimiser/barrier.md has its mathematics and its symbols.
//
// Every bus has two unknowns, an angle and a price. A Region linearises its
// optimality conditions and reduces them to its boundary. The Solver adds up
// those reports and takes the whole grid's Newton step, whose cost depends on
// the topology alone.
//
// The API is that of internal/power/admm, so that ./build can put one in the place of
// the other. It is for timing only: it believes every leader and every region,
// and cannot do without an absent one (seam.go).
package barrier

// The barrier weight mu, in $/h, follows how far the last step overshot. These
// values, keptShare and warmPenalty come from a search, and differ from the study's.
const (
	coldMu    = 400.0
	warmMu    = 3.0
	leastMu   = 1e-16
	muDown    = 0.05 // the most that it moves in one round
	muUp      = 3.0
	muGain    = 18.0
	closingMu = 1e-3 // above it, no round can be the last
)

// A region's step. Penalties are in $/MWh per MW.
const (
	keptShare   = 0.05 // of a slack or multiplier, whatever the step says
	maxPenalty  = 1e9
	proximal    = 1e-8
	warmPenalty = 0.003
	angleScale  = 100 // angles are in hundredths of a radian, which is what maxPenalty was tuned for
)

// The stopping rule, and the proof of infeasibility.
const (
	settledMW      = 1e-3
	settledStaleMW = 1e-5 // for a step from an old report
	settledBorder  = 5e-3 // MW at one boundary bus, or in the whole grid
	settledMove    = 3e-3 // $/MWh
	settledStrain  = 1e-4 // $/MWh
	settledGap     = 5e-7 // of the cost
	listedShadow   = 1e-4 // $/MWh
	provenMissMW   = 1e-3
	leastRunawayBy = 1.0 // $/MWh in one round
)

// Bounds on work and memory.
const (
	maxLead    = 8 // rounds that are worth sending ahead of the slowest region's answer
	keptRounds = 256
	maxEntries = 1 << 20
)
