package barrier

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// An Equivalent is the shape of a region's reports. A tie belongs to the region
// that it starts in, and only its To end is a boundary bus.
type Equivalent struct {
	Region int
	Buses  []int // its own boundary buses, ascending
	Far    []int // the other regions' buses that its ties end at, ascending
	Ties   []grid.Tie
	Blocks [][2]int // the row and column, among Buses and then Far, of each block of S
}

// A Report says that a region's residual at its boundary is
// S (x - Base) + BaseMW + mu PerMu. Lists of floats have two for each bus.
type Report struct {
	Serial              int     // of the update answered; 0 in an opening report
	Mu                  float64 // of that update, or the one to start with
	S                   []block
	Base, BaseMW, PerMu []float64
	Violation           float64 // how far its limits overshot, in $/h
	Limits              int
	Residuals           *Residuals
	Ray                 Ray
	Check               *Check  // only if the region has settled
	Watched             []Limit // always empty: every limit is in S
}

// A Ray is a region's part of a proof of infeasibility: the move of its prices
// since an earlier update, and the violation that this move weighs up.
type Ray struct {
	Since          int
	Length, Farkas float64
}

// A Check is the part of the stopping rule that must be summed over regions.
type Check struct {
	GapPerH, CostPerH, ClippedMW float64
	Border                       []Imbalance
}

// An Imbalance is a region's share of the residuals at one boundary bus.
type Imbalance struct {
	Bus                   int
	MW, Strain, Stiffness float64
}

// A Slice is one region's part of an update.
type Slice struct {
	Serial                  int
	Mu                      float64
	Closing                 bool
	Angles, Prices          []float64
	TieShadows, LineShadows []float64 // always empty: regions price their own limits
}

// An Update has a slice for each input.
type Update struct{ Slices []Slice }

// An Input is what the coordinator holds of one region.
type Input struct {
	Region     int
	Equivalent *Equivalent
	Report     *Report
	StandIn    *StandIn
}

func (e *Equivalent) boundary() []int { return slices.Concat(e.Buses, e.Far) }

// Validate checks the shape alone.
func (e *Equivalent) Validate() error {
	if slices.ContainsFunc(e.Blocks, func(b [2]int) bool { return b[0] < b[1] || b[0] >= len(e.Buses)+len(e.Far) }) {
		return errors.New("blocks must lie in the lower triangle of the boundary buses")
	}
	return nil
}

// Validate checks the shape alone.
func (r *Report) Validate(e *Equivalent) error {
	if n := 2 * (len(e.Buses) + len(e.Far)); len(r.S) != len(e.Blocks) || len(r.Base) != n || len(r.BaseMW) != n || len(r.PerMu) != n {
		return errors.New("the report does not fit its equivalent")
	}
	return nil
}

// Code implements wire.Value.
func (e *Equivalent) Code(c *wire.Coder) {
	shared := admm.Equivalent{Region: e.Region, Buses: e.Buses, Ties: e.Ties}
	if shared.Code(c); c.Decoding() {
		e.Region, e.Buses, e.Ties = shared.Region, shared.Buses, shared.Ties
	}
	wire.Each(c, &e.Far, maxEntries, wire.Uint[int])
	wire.Each(c, &e.Blocks, maxEntries, func(c *wire.Coder, b *[2]int) {
		wire.Uint(c, &b[0])
		wire.Uint(c, &b[1])
	})
}

// Code implements wire.Value.
func (r *Report) Code(c *wire.Coder) {
	wire.Uint(c, &r.Serial)
	wire.Each(c, &r.S, maxEntries, codeBlock)
	c.Floats(&r.Base)
	c.Floats(&r.BaseMW)
	c.Floats(&r.PerMu)
	wire.Uint(c, &r.Limits)
	wire.Uint(c, &r.Ray.Since)
	codeAll(c, &r.Mu, &r.Violation, &r.Ray.Length, &r.Ray.Farkas)
	wire.Optional(c, &r.Residuals)
	wire.Optional(c, &r.Check)
}

// codeBlock leaves out zeros, and c where it equals b, as it does in most blocks.
func codeBlock(c *wire.Coder, m *block) {
	var mask uint8
	for i, set := range [...]bool{m.a != 0, m.b != 0, m.c != m.b, m.d != 0} {
		if set {
			mask |= 1 << i
		}
	}
	wire.Uint(c, &mask)
	for i, v := range [...]*float64{&m.a, &m.b, &m.c, &m.d} {
		if mask>>i&1 == 1 {
			c.Float(v)
		} else if v == &m.c && c.Decoding() {
			m.c = m.b
		}
	}
}

func codeAll(c *wire.Coder, values ...*float64) {
	for _, v := range values {
		c.Float(v)
	}
}

// Code implements wire.Value.
func (k *Check) Code(c *wire.Coder) {
	codeAll(c, &k.GapPerH, &k.CostPerH, &k.ClippedMW)
	wire.Each(c, &k.Border, maxEntries, func(c *wire.Coder, b *Imbalance) {
		wire.Uint(c, &b.Bus)
		codeAll(c, &b.MW, &b.Strain, &b.Stiffness)
	})
}

// Code implements wire.Value.
func (s *Slice) Code(c *wire.Coder) {
	wire.Uint(c, &s.Serial)
	c.Float(&s.Mu)
	c.Bool(&s.Closing)
	c.Floats(&s.Angles)
	c.Floats(&s.Prices)
}

// Code implements wire.Value.
func (u *Update) Code(c *wire.Coder) { wire.List(c, &u.Slices, maxEntries) }
