package secure

import (
	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/wire"
)

const maxBranches = 1 << 17

// Tuning changes how many rounds an interval takes, and never its answer.
type Tuning struct {
	Loading     float64 // of its rating, at which a pair is taken up
	Carry       float64 // and at which it is kept for the next interval
	PerLine     int     // pairs that one screening may add for a line
	ColdRounds  int     // of a cold start, whose flows are too wild to screen
	Forget      bool    // regions do not go on watching the last interval's lines
	NoTrial     bool    // regions do not screen before their opening report
	Twins       bool    // all of a line's equally bad outages are taken up, as a liar would want
	NoForesight bool    // the coordinator screens only the answers, and not its own update
}

// A Sheet is what the coordinator knows of a region's branches. It changes with the region's own
// network only.
type Sheet struct {
	Lines []Line // those that the boundary's angles can move
	Ties  []int
}

// A Line has the terms that a stand-in's guard has, and two more numbers.
type Line struct {
	ID             int
	MWPerRad, Self float64
	Terms          []admm.Term
}

// A Note goes with each report.
type Note struct {
	LocalMW []float64 // for each of the sheet's lines, the flow that the boundary's angles do not cause
	Pairs   []Pair
	RatesMW []float64 // in an opening note only: of the sheet's lines, and then of its ties
}

// A Pair is one of a region's lines after the loss of another. It gives the parts of the factor that
// only the region knows, so it stays true whatever is switched elsewhere.
type Pair struct {
	Line, Outage           int // Outage is 0 for any that leaves the line's flow alone
	Reverse                bool
	Coupling, Self, RateMW float64
	BreachMW               float64 // beyond its rating, slack and overload, in the round that the note answers
}

// An Excerpt is the start of a region's outages, which are descending by strength.
type Excerpt struct {
	Region  int // its position
	Outages []Outage
	Rest    float64 // the strength of the next
}

// An Outage is a branch's loss as other regions feel it.
type Outage struct {
	ID     int
	FlowMW float64
	Shift  []admm.Term // the MW that it puts in at the skeleton's buses, for each MW of that flow
}

// A Brief is what an agent is sent at the seal. Each figure is from its region's own claim.
type Brief struct {
	Tops     []byte // each region's greatest strength, rounded up: see grade
	Excerpts []Excerpt
}

func codeTerms(c *wire.Coder, terms *[]admm.Term) {
	wire.Each(c, terms, maxBranches, func(c *wire.Coder, t *admm.Term) { wire.Uint(c, &t.Bus); c.Float(&t.MWPerRad) })
}

// Code implements wire.Value.
func (s *Sheet) Code(c *wire.Coder) {
	wire.Each(c, &s.Lines, maxBranches, func(c *wire.Coder, l *Line) {
		wire.Uint(c, &l.ID)
		c.Float(&l.MWPerRad)
		c.Float(&l.Self)
		codeTerms(c, &l.Terms)
	})
	wire.Each(c, &s.Ties, maxBranches, wire.Uint[int])
}

// Code implements wire.Value.
func (n *Note) Code(c *wire.Coder) {
	c.Floats(&n.LocalMW)
	c.Floats(&n.RatesMW)
	wire.Each(c, &n.Pairs, maxBranches, func(c *wire.Coder, p *Pair) {
		wire.Uint(c, &p.Line)
		wire.Uint(c, &p.Outage)
		c.Bool(&p.Reverse)
		c.Float(&p.Coupling)
		c.Float(&p.Self)
		c.Float(&p.RateMW)
		c.Float(&p.BreachMW)
	})
}

// Code implements wire.Value.
func (b *Brief) Code(c *wire.Coder) {
	c.Bytes(&b.Tops)
	wire.Each(c, &b.Excerpts, maxBranches, func(c *wire.Coder, e *Excerpt) {
		wire.Uint(c, &e.Region)
		c.Float(&e.Rest)
		wire.Each(c, &e.Outages, maxBranches, func(c *wire.Coder, o *Outage) {
			wire.Uint(c, &o.ID)
			c.Float(&o.FlowMW)
			codeTerms(c, &o.Shift)
		})
	})
}
