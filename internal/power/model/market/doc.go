// Package market lays out the leader's problem in one round: that of docs/model.md, on the regions'
// equivalents joined by the ties, with their reports in the place of their generators. It solves nothing.
// Package clearing finds the solution, and package check measures anyone's answer against the same equations.
//
// A [Problem] has a [Row] for each island's balance, each tie, each monitored line and each other model.Sum.
// A [Point] is a candidate solution. It is the optimum if these vanish, and each bid is taken as its price asks:
//
//	MismatchMW   by bus   balance, constraint (1)
//	BreachMW     by row   limits, constraint (2), with equality wherever the multiplier is not 0
//	Strain       by bus   stationarity in the angles: the prices follow from the shadow prices
//
// The rows, and all of the [Problem.Signals] but their ErrorMW, follow from the inputs by steps that every
// processor rounds alike. So the leader has no say in the problem that it is held to.
package market
