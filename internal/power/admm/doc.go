// Package admm finds the least-cost dispatch of a grid whose regions send no
// load, and few offers or none; SECURITY.md says how much their reports reveal all the
// same. It has no I/O, clock or cryptography.
//
// The method is variable-metric ADMM in price space. Each generator stands in
// as a straight supply line through a point of its offer curve (supply.go), which is
// blurred unless the price is near it (blur.go). A [Region] sums those lines at its
// boundary into a [Report]. The [Solver] clears that market exactly, over all ties and
// all the lines that regions have asked it to watch, and gives each region a [Slice] of
// prices and angles. Generators slide back onto their curves and change their slopes:
// steeper if they are marginal, flatter if they are held at a limit. After 5
// to 25 rounds nothing moves, and [Progress] says so.
//
// Those are plain rounds. By default a region uses them only from a cold start. Once it
// knows roughly what its prices will be, it bids the offers that are at those prices in
// place of straight lines, and an interval takes 1 to 4 rounds: see bid.go.
//
// A branch's rating, its emergency rating after an outage, and an interface are each a [Sum]
// of flows with a limit and a price cap: see sum.go.
//
// Nobody has to trust the solver. [Solver.Check] tells whether an update
// follows from the reports, [Solver.CheckInfeasible] whether a refusal is
// proven, and [CheckResult] whether a region's part of a dispatch is optimal.
// Nor need anyone take a region's word for what its other figures can check:
// see [Claim].
//
// Nobody has to trust a region either. Plain rounds that lead nowhere give way to
// bids, and those to a central solve (fallback.go). [CheckAnswer] tells when a region
// stands in the way.
//
// Units are MW, $/MWh and radians. The stopping rule and the bounds on
// messages are in limits.go.
package admm
