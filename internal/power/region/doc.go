// Package region is the agent's step of the optimisation in docs/model.md. A [Region] holds one operator's loads
// and offers. It is given its slice of each update, x, and reports how its boundary injections and monitored
// flows, y, respond to prices. It sends no load, and few offers or none; SECURITY.md says how much its reports
// reveal all the same. Begin at [Region.Open] (open.go) and [Region.Step] (step.go).
//
// A report has one of two forms:
//
//	bids   y = BaseMW + Σ ShiftFactors[j] × TakenMW[j]   bidding.go   1 to 4 rounds
//	ADMM   y = BaseMW + W × x                            report.go    5 to 25 rounds
//
// With bids, the region reveals the offers that are at its prices, and leaves its other generators at their limits.
// That needs a rough idea of the prices, so a cold start first bids a sketch of all its generators (sketch.go).
//
// ADMM rounds are for a pool that has chosen them, and for a region whose sketch is too much for its line. They are variable-metric
// ADMM in price space. Each generator stands in as a straight supply line through a point of its offer curve
// (supply.go), which is blurred unless the price is near it (blur.go). After each round it slides back onto its
// curve and changes its slope: steeper if it is marginal, flatter if it is at a limit.
//
// Either way, the region adds each line that is nearly full (monitor.go) and each N-1 pair that is (screen.go).
//
// No slice, however hostile, makes a Region send a report that is not valid, or sign a claim that could be held against
// it. It puts each claim through package check first, and says that it has not converged if that fails (claim.go).
//
// A replica that has been disclosed a region's data makes a [Copy] of the region from it.
package region
