// Package model has what the parties to the optimisation say to one another: its types, their
// encoding, and the bounds that each must keep. It solves nothing. Like the rest of the optimiser, it
// has no I/O, clock or cryptography. Units are MW, $/MWh and radians.
//
// docs/model.md states the problem, in these names. There y is a region's boundary injections and
// monitored flows, and x their prices. One interval goes:
//
//	region -> replicas   Equivalent   its Ward equivalent: Links between boundary Buses, and its Ties
//	region -> replicas   Report       y = BaseMW + Σ ShiftFactors[j] × TakenMW[j], or y = BaseMW + W × x
//	leader -> regions    Update       a Slice for each: x, which is Prices and minus LineShadows, and Angles
//	                                  ... and so on, until every report says Converged ...
//	region -> replicas   Result       its Outputs, which are published, and its Boundary values
//	region -> replicas   StandIn      what takes its place if it is absent later
//
// Every limit on the network, constraint (2) there, is a [Sum]. The rules that all parties must
// work out to the same bits are here too: how far limits give way so that the optimum is unique
// (relaxation.go), how an absent region's exchange is curtailed (curtail.go), and what neighbours owe one
// another (exchange.go). The stopping rule and the bounds are in limits.go.
//
// A value that has passed its Validate is safe to compute with, whoever sent it: its lists fit one
// another, and its figures are small enough that no product overflows. Valid does not mean true. That is
// for package check. A [Report] is the one exception: see [Report.ValidateShape].
package model
