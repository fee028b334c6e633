package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// One region can keep the rounds from ever converging, and its reports need not
// show it: it can answer each update as some honest region would have. So the
// pool does not guess who is at fault. When the rounds lead nowhere, it ends
// them in two more:
//
//  1. The leader asks every region to disclose its data to the replicas.
//  2. The leader finds the optimum by itself, and sends each region its
//     schedule. Witnesses check that against the data (coordinator/central.go).
//
// A region can always do what these two rounds ask, however slowly it was
// converging, so one that does not is left out. One that does has no say left.
// The price is the regions' privacy from the replicas, for that interval.

// A Disclosure is all of a region's data for the interval. Its ramp rates and telemetry
// show only in its generators' limits, and in the capabilities of those that offer reserve.
type Disclosure struct{ grid.Region }

// A Schedule is what a central solve adds to a region's slice.
type Schedule struct {
	OutputMW     []float64    // of each unit: see Units
	InjectionsMW []float64    // at each boundary bus, as its stand-in is to have them
	Binding      []Constraint // the region's own lines that have a shadow price, ascending
	// FlowsMW has each line's that is in service, in a pool with contingencies. Other regions check their pairs by
	// those, more finely than a power flow at the rounded outputs might give them.
	FlowsMW []float64
}

// Code implements wire.Value.
func (d *Disclosure) Code(c *wire.Coder) {
	wire.Uint(c, &d.ID)
	wire.Each(c, &d.Buses, MaxEntries, func(c *wire.Coder, b *grid.Bus) {
		wire.Uint(c, &b.ID)
		codeMostlyZero(c, &b.LoadMW)
		codeMostlyZero(c, &b.ShuntMW)
	})
	wire.Each(c, &d.Gens, MaxEntries, func(c *wire.Coder, g *grid.Gen) {
		wire.Uint(c, &g.ID)
		wire.Uint(c, &g.Bus)
		c.Bool(&g.InService)
		for _, v := range []*float64{&g.MinMW, &g.MaxMW, &g.C2, &g.C1, &g.C0, &g.CapacityMW} {
			codeMostlyZero(c, v)
		}
		codeCurve(c, &g.Curve)
	})
	codeRatings := func(b *grid.Branch) {
		codeRating(c, &b.LimitMW)
		codeRating(c, &b.EmergencyMW)
		codeMostlyZero(c, &b.PointMW)
		if b.PointMW != 0 {
			c.Float(&b.Resistance)
		}
	}
	wire.Each(c, &d.Lines, MaxEntries, func(c *wire.Coder, b *grid.Branch) {
		codeBranch(c, b)
		codeRatings(b)
	})
	d.codeOutside(c)
	wire.Each(c, &d.Ties, MaxTies, func(c *wire.Coder, t *grid.Tie) {
		codeTie(c, t)
		codeRatings(&t.Branch)
	})
	wire.Each(c, &d.Interfaces, grid.MaxInterfaces, CodeLimitedInterface)
	wire.Each(c, &d.Links, grid.MaxLinks, codeLink)
	d.codeReserves(c)
}

func codeCurve(c *wire.Coder, curve *grid.Curve) {
	wire.Each(c, (*[]grid.Point)(curve), grid.MaxCurvePoints, func(c *wire.Coder, p *grid.Point) {
		c.Float(&p.MW)
		c.Float(&p.Price)
	})
}

// codeSchedule codes one that may be nil.
func codeSchedule(c *wire.Coder, schedule **Schedule) {
	const none, plain, withFlows = 0, 1, 2
	form := none
	if *schedule != nil {
		form = plain + min(len((*schedule).FlowsMW), 1)
	}
	wire.Uint(c, &form)
	if form == none {
		return
	}
	if c.Decoding() {
		*schedule = new(Schedule)
	}
	s := *schedule
	c.Floats(&s.OutputMW)
	c.Floats(&s.InjectionsMW)
	wire.Each(c, &s.Binding, MaxLineLimits, codeConstraint)
	if form != plain {
		c.Floats(&s.FlowsMW)
		if form != withFlows || len(s.FlowsMW) == 0 {
			c.Fail("a schedule's flows are not written in the one way")
		}
	}
}

// Equal reports whether two disclosures are the same in every figure.
func (d *Disclosure) Equal(e *Disclosure) bool {
	return d.ID == e.ID && slices.Equal(d.Buses, e.Buses) && slices.EqualFunc(d.Gens, e.Gens, grid.Gen.Equal) &&
		slices.EqualFunc(d.Links, e.Links, grid.Link.Equal) && d.sameReserves(e) && wire.Equal(disclosedOutside{d}, disclosedOutside{e}) &&
		slices.Equal(d.Lines, e.Lines) && slices.Equal(d.Ties, e.Ties) && slices.EqualFunc(d.Interfaces, e.Interfaces, grid.LimitedInterface.Equal)
}
