// Package check decides whether figures are right, whoever computed them. It is the part of the optimiser
// that an auditor reads. It imports no solver and optimises nothing: it puts the figures into the
// equations of docs/model.md, and compares what is left over with a tolerance. So a bug in package region,
// clearing or ipm can cost an interval, but cannot get a seal for a dispatch that is not least-cost.
//
// # A dispatch is optimal
//
// Before it seals, each agent checks its own region's KKT conditions. Begin at [Result], in optimality.go.
//
//	Balance, constraint (1)         Inside runs a power flow; Border and Islands add up the boundary
//	Best response, constraint (3)   checkResponse
//	Limits, constraint (2)          checkRating, Interfaces, and for N-1, OpenBrief and Pairs
//	Caps                            model.CheckGroup
//	Prices                          Inside works them out again; Border balances them at the boundary
//
// Result does not call [Islands]. A region has done so, in [Claim.Consistent], before it endorses its part.
// [StandIn] does the same for an absent region. The tolerances are in tolerances.go, and published.go has
// the checks that any reader of a dispatch can make. exact.go repeats these checks on the
// unrounded figures, which shows that the dispatch is the one optimum, and not just any.
//
// # A leader has solved its round
//
// [Measure] (update.go) puts an update into the equations of its market.Problem, and returns the one that it
// misses by the most tolerances (residuals.go). A leader issues nothing beyond [IssuedExcess], a witness
// countersigns nothing beyond [FollowsExcess], and only what is beyond [ProvenExcess] convicts. Processors
// differ by far less than those steps, so rounding never condemns an honest leader. [DisprovePair] and
// [DisproveSecure] judge a proof about one N-1 pair.
//
// # A refusal is owed
//
// [Farkas] (infeasible.go) weighs the limits by a refusal's multipliers, and sees whether their sum is broken even
// if every region does its best. blame.go and saved.go only choose which regions the refusal names.
//
// # A region keeps its word
//
// [Opening] and [Answer] (conduct.go) compare what a region must copy or count. A [Claim] states many things
// twice, so it can be checked against itself (consistent.go) and against its round (follows.go) without the
// region's data. An honest region makes those checks first, with [OwnTolerance], so it never fails them.
//
// After a central solve the replicas hold every region's data. They then run these same checks on copies of the
// regions: see package examine, and copy.go in package region.
package check
