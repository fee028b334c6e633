package model

import "tieline.dev/tieline/internal/wire"

// Infeasible is a proof, from the regions' own reports, that an interval has
// no feasible dispatch.
//
// When an interval is infeasible, prices run away, and regions add their Support
// to their reports. That shows at once if an island has too much or too little
// generation. For lines, the runaway multipliers are the proof (Farkas's
// lemma): weigh each limit by its multiplier and add them up, and the one limit
// that results is broken even if every region does its very best.
type Infeasible struct {
	Cause  string
	MissMW float64 // exact for an island; for lines, a lower bound on their total overload
	// Regions are those that add most to the miss, the worst first. Cause names them.
	Regions []int
	// Weights has none if an island is the cause.
	Weights []Weight
}

// A Weight is the multiplier of one of a market's limits: a line (Region and
// Branch), a tie (Branch alone), the balance of an island (its first Bus), or another
// kind of sum (its Case, and its group as Branch). A limit that gives way proves nothing,
// and has no weight.
type Weight struct {
	Kind                SumKind
	Case                int
	Region, Branch, Bus int
	Multiplier          float64
}

// Error returns the cause.
func (f *Infeasible) Error() string { return f.Cause }

// Code implements wire.Value.
func (f *Infeasible) Code(c *wire.Coder) {
	c.String(&f.Cause, maxCauseBytes)
	c.Float(&f.MissMW)
	wire.Each(c, &f.Regions, NamedRegions, wire.Uint[int])
	wire.Each(c, &f.Weights, MaxWorkingSet, func(c *wire.Coder, w *Weight) {
		wire.Uint(c, &w.Kind)
		wire.Int(c, &w.Case)
		wire.Uint(c, &w.Region)
		wire.Uint(c, &w.Branch)
		wire.Uint(c, &w.Bus)
		c.Float(&w.Multiplier)
	})
}
