package model

import (
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// An Equivalent is a region's network as seen from outside: its boundary
// buses, joined by links that behave exactly as its own lines do.
type Equivalent struct {
	Region int
	// Buses are the boundary buses' IDs, ascending: every end of a tie, in
	// service or not, and one bus of each piece of the region that has no tie.
	// Links, Terms and a slice's prices name a bus by its index here.
	Buses []int
	// Links are ascending, with From < To and weights in MW a radian. Sending
	// links rather than a matrix means that no equivalent, however hostile,
	// can create or swallow power.
	Links []sparse.Edge
	Ties  []grid.Tie // ascending by ID, and without their ratings: see Ratings
}

// A Limit keeps a line inside a region between LowMW and HighMW. The line's
// flow is the sum of Terms, plus, in a report, a part that follows prices.
type Limit struct {
	Branch        int
	LowMW, HighMW float64
	Terms         []Term // ascending by Bus; they sum to zero in each piece
}

// A Term is the flow that one radian at a boundary bus drives through a line.
type Term = contingency.Term

// A Report is a region's linear model of its own supply. At prices x (those of
// its boundary buses, then minus the shadow price of each monitored line) it
// yields BaseMW + W x: its injection at each boundary bus, then the local part
// of each monitored line's flow. A report with Bids has no W, and yields BaseMW
// plus what is taken of those.
type Report struct {
	BaseMW []float64
	// Slopes is a triangular factor of W, which is the sum of v v' over its
	// rows v. A row leaves out its leading zeros. The factor says no more than
	// W does, and no factor can make W slope downwards.
	Slopes [][]float64
	Bids   *Bids // nil in an ADMM report
	// Huge says that the region has a load or an output that is far beyond any grid's: see stiff.go.
	Huge      bool
	Monitored []Limit
	Ratings   Ratings // the same in all of an interval's reports
	Movable   int     // how many pieces of generators' offers can move
	// SlopeScale, LargestMultiplier and Closing echo the update answered, so that a leader needs no memory.
	SlopeScale, LargestMultiplier float64
	Closing                       bool
	// Steps echoes the update's Step, and never falls. In an opening report it says where the clock starts.
	Steps int
	// Residuals are those of the update answered; nil in an opening report.
	Residuals *Residuals
	// Exports has a span for each piece of the equivalent. It comes with a Support, and with every
	// report in a pool that prices shortages or surpluses: see curtail.go.
	Exports []Span
	// Support answers an update whose prices are running away.
	Support *Support
	// Note is in every report of a pool with contingencies, but for a disclosure.
	Note *contingency.Note
	// Disclosure answers an update that says Disclose. The model is then blank.
	Disclosure *Disclosure
}

// Residuals say how far an update was from the optimum.
type Residuals struct {
	MismatchMW float64 // between what was scheduled and what generators would produce; see Size
	Price      float64 // the largest gap between a price and an offer, in $/MWh
	OverloadMW float64 // the largest excess over a limit, or distance from a priced one
	Weighted   float64 // the mismatch, squared and weighted; it sets the next SlopeScale
}

// A Support is a region's part of a proof of infeasibility: the most that it
// could earn at Prices if its generators cost nothing to run.
type Support struct {
	Prices []float64 // the report's x
	PerH   float64
	// SparePerH is how much of PerH its generators leave unearned. It only
	// tells how close the proven miss is to the real one.
	SparePerH float64
}

// A Slice is one region's part of an update. Shadow prices are positive where
// a limit binds from→to.
type Slice struct {
	Prices []float64 // $/MWh at each boundary bus
	Angles []float64 // radians at each boundary bus
	// FinePrices and FineAngles are the digits that Prices and Angles have no room
	// for. They are empty unless the equivalent is stiff: see stiff.go.
	FinePrices, FineAngles []float64
	TieShadows             []float64 // one for each of the equivalent's ties
	LineShadows            []float64 // one for each monitored line, or each line limit of a stand-in
	TakenMW                []float64 // of each of the report's offers, and then of its aggregates
	// Curtail has, for each boundary bus, the share by which the held exchanges of its island
	// give way. It is empty if none does: see curtail.go.
	Curtail []float64
	Islands IslandTies // empty unless the round is Closing
	Pricing
	Monitor []int // lines that the update's pairs need it to monitor, ascending
	// Elsewhere says that the pool has a contingency that is not one of the region's lines.
	Elsewhere bool
	// Schedule is the region's part of a central solve, and nil in any other update.
	Schedule *Schedule
	Signals
}

// Signals are the same in every slice of an update.
type Signals struct {
	SlopeScale        float64 // the scale by which generators choose their slopes
	ErrorMW           float64 // what the coordinator's own solve left over, in the worst region
	LargestMultiplier float64 // the largest multiplier; once it runs away, regions report their Support
	Closing           bool    // this round may be the last, so converged regions may show their results
	RelaxationMW      float64 // by how much every limit gives way, at the least: see relaxation.go
	LineCap           float64 // the pool's cap on shadow prices; 0 if limits are hard
	Step              int     // the interval's clock: see fallback.go
	// Disclose asks regions for their data. If the update is also Closing, all
	// have given it, and the update is the optimum: see disclose.go.
	Disclose bool
}

// An Input is what the coordinator holds of one region: an Equivalent and a
// Report, or a StandIn alone if the region is absent. All must have passed
// Validate, and are never modified. A list of inputs is ascending by Region.
type Input struct {
	Region     int
	Interval   uint64 // the same in all of a list
	Equivalent *Equivalent
	Report     *Report
	Round      uint64 // the one that Report answers
	StandIn    *StandIn
	// Present says that the stand-in is not an absent region's, but what the region leaves in the dispatch that is being checked.
	Present bool
	// Saved is the stand-in that a region which is present left in the last saved
	// dispatch, if any. It only decides whom an *Infeasible or an *Unfit names
	// (see saved.go), so the leader and the witness of one must be given the same.
	Saved *StandIn
	// Only a pool with contingencies needs these, and a proof does not. Lines are the region's
	// sheet, and Answered is the update of Round, or nil if the caller lacks that.
	Lines    Lines
	Answered *Update
}

// An Update is the coordinator's answer to a list of inputs: a slice for each.
type Update struct {
	Slices []Slice
	Pairs  []contingency.Pair // that the leader holds: see pairs.go
}

// Code implements wire.Value.
func (e *Equivalent) Code(c *wire.Coder) {
	wire.Uint(c, &e.Region)
	wire.Each(c, &e.Buses, MaxBoundaryBuses, wire.Uint[int])
	wire.Each(c, &e.Links, MaxLinks, func(c *wire.Coder, l *sparse.Edge) {
		wire.Uint(c, &l.From)
		wire.Uint(c, &l.To)
		c.Float(&l.Weight)
	})
	wire.Each(c, &e.Ties, MaxTies, codeTie)
}

// codeBranch leaves out the ratings.
func codeBranch(c *wire.Coder, b *grid.Branch) {
	wire.Uint(c, &b.ID)
	wire.Uint(c, &b.From)
	wire.Uint(c, &b.To)
	c.Bool(&b.InService)
	c.Float(&b.MWPerRad)
	codeMostlyZero(c, &b.ShiftMW)
}

func codeTie(c *wire.Coder, t *grid.Tie) {
	codeBranch(c, &t.Branch)
	wire.Uint(c, &t.Neighbour)
}

// codeMostlyZero codes a float in one byte if it is zero.
func codeMostlyZero(c *wire.Coder, v *float64) {
	set := *v != 0
	c.Bool(&set)
	if !set {
		return
	}
	c.Float(v)
	if *v == 0 {
		c.Fail("a zero is written out in full")
	}
}

// Code implements wire.Value.
func (l *Limit) Code(c *wire.Coder) {
	l.codeBounds(c)
	wire.Each(c, &l.Terms, MaxBoundaryBuses, codeTerm)
}

func (l *Limit) codeBounds(c *wire.Coder) {
	wire.Uint(c, &l.Branch)
	c.Float(&l.LowMW)
	c.Float(&l.HighMW)
}

func codeTerm(c *wire.Coder, t *Term) {
	wire.Uint(c, &t.Bus)
	c.Float(&t.MWPerRad)
}

// Code implements wire.Value.
func (r *Report) Code(c *wire.Coder) {
	c.Floats(&r.BaseMW)
	wire.Each(c, &r.Slopes, MaxBoundaryBuses+MaxMonitored, (*wire.Coder).Floats)
	wire.Optional(c, &r.Bids)
	c.Bool(&r.Huge)
	wire.List(c, &r.Monitored, MaxMonitored)
	r.Ratings.Code(c)
	wire.Uint(c, &r.Movable)
	c.Float(&r.SlopeScale)
	c.Float(&r.LargestMultiplier)
	c.Bool(&r.Closing)
	wire.Uint(c, &r.Steps)
	wire.Optional(c, &r.Residuals)
	wire.List(c, &r.Exports, MaxBoundaryBuses)
	wire.Optional(c, &r.Support)
	wire.Optional(c, &r.Note)
	wire.Optional(c, &r.Disclosure)
}

// Code implements wire.Value.
func (r *Residuals) Code(c *wire.Coder) {
	c.Float(&r.MismatchMW)
	c.Float(&r.Price)
	c.Float(&r.OverloadMW)
	c.Float(&r.Weighted)
}

// Code implements wire.Value.
func (r *Support) Code(c *wire.Coder) {
	c.Floats(&r.Prices)
	c.Float(&r.PerH)
	c.Float(&r.SparePerH)
}

// Code implements wire.Value.
func (s *Slice) Code(c *wire.Coder) {
	c.Floats(&s.Prices)
	c.Floats(&s.Angles)
	c.Floats(&s.FinePrices)
	c.Floats(&s.FineAngles)
	wire.Each(c, &s.TieShadows, MaxTies, codeMostlyZero)
	wire.Each(c, &s.LineShadows, MaxLineLimits, codeMostlyZero)
	wire.Each(c, &s.TakenMW, MaxBids, codeMostlyZero)
	c.Floats(&s.Curtail)
	s.Islands.Code(c)
	s.Pricing.Code(c)
	wire.Each(c, &s.Monitor, MaxLineLimits, wire.Uint[int])
	c.Bool(&s.Elsewhere)
	wire.Optional(c, &s.Schedule)
	c.Float(&s.ErrorMW)
	c.Float(&s.SlopeScale)
	c.Float(&s.LargestMultiplier)
	c.Bool(&s.Closing)
	codeMostlyZero(c, &s.RelaxationMW)
	codeMostlyZero(c, &s.LineCap)
	wire.Uint(c, &s.Step)
	c.Bool(&s.Disclose)
}

// Code implements wire.Value.
func (u *Update) Code(c *wire.Coder) {
	wire.List(c, &u.Slices, maxRegions)
	wire.List(c, &u.Pairs, contingency.MaxPairs)
}
