// Package coordinator is a replica's side of the optimisation in docs/model.md. It connects packages clearing
// and check, and region and ipm too when a replica must solve everything by itself.
//
// As leader (leader.go), [Solver.Solve] clears each round's market, adds the N-1 pairs that its own update would
// break (pairs.go), and issues only what a witness will pass. [Progress] says when every region has converged.
//
// As witness (witness.go), [Solver.Check] tells whether an update follows from the reports, and
// [Solver.CheckInfeasible] whether a refusal is proven. [Solver.Disprove] is the part of Check that can convict.
// It clears no market, and what it finds depends on nothing that the solver has seen before.
//
// No region can hold up an interval. ADMM rounds that lead nowhere give way to bids, and those to a central solve
// (fallback.go), for which every region discloses its data (central.go). That solve's answer is held to every
// region's KKT conditions, as any other is (optimal.go). A Solver has no clock, so it counts its work instead, and gives
// up when that has used its share of the time.
//
// The tests that play whole intervals through all these packages are here, and pool_test.go is their harness.
package coordinator
