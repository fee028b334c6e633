// Package clearing is the leader's step of the optimisation in docs/model.md: it solves one market.Problem.
// [Solve] finds a multiplier for each row, and [Update] cuts that point into the regions' slices.
//
// Few of a market's thousands of rows bind, so both methods work on those, through their PTDFs (ptdf.go):
//
//   - If every report is a straight line, y = BaseMW + W × x, the dual problem is quadratic. An active-set method
//     solves it (activeset.go, dual.go).
//   - With bids, or sums of flows, it is only piecewise quadratic. An auction solves it by Newton's method
//     (auction.go, newton.go). Small islands are cleared apart (island.go). If Newton's steps would cost more, an
//     interior-point method first finds all but exactly where the same market clears (barrier.go).
//     A large market's later rounds start from what the last one took (memory.go).
//
// Nothing here is trusted, and an auditor can skip it. A solve that goes wrong or runs out of work returns a point
// that fails package check, which the leader runs before it issues an update, and every witness runs again. What this
// package does guarantee is a bound on its work, and the same bits on any number of cores.
package clearing
