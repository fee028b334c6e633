package admm

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// One region can keep the rounds from ever settling, and its reports need not
// show it: it can answer each update as some honest region would have. So the
// pool does not guess who is at fault. When the rounds lead nowhere, it ends
// them in two more:
//
//  1. The leader asks every region to disclose its data to the replicas.
//  2. The leader finds the optimum by itself, and sends each region its
//     schedule. Witnesses check that against the data (central.go).
//
// A region can always do what these two rounds ask, however slowly it was
// converging, so one that does not is left out. One that does has no say left.
// The price is the regions' privacy from the replicas, for that interval.

// A Disclosure is all of a region's data for the interval. Its ramp rates and telemetry
// show only in its generators' limits.
type Disclosure struct{ grid.Region }

// A Schedule is what a central solve adds to a region's slice.
type Schedule struct {
	OutputMW     []float64    // of each unit: see unitsOf
	InjectionsMW []float64    // at each boundary bus, as its stand-in is to have them
	Binding      []Constraint // the region's own lines that have a shadow price, ascending
}

// Code implements wire.Value.
func (d *Disclosure) Code(c *wire.Coder) {
	wire.Uint(c, &d.ID)
	wire.Each(c, &d.Buses, maxEntries, func(c *wire.Coder, b *grid.Bus) {
		wire.Uint(c, &b.ID)
		codeMostlyZero(c, &b.LoadMW)
		codeMostlyZero(c, &b.ShuntMW)
	})
	wire.Each(c, &d.Gens, maxEntries, func(c *wire.Coder, g *grid.Gen) {
		wire.Uint(c, &g.ID)
		wire.Uint(c, &g.Bus)
		c.Bool(&g.InService)
		for _, v := range []*float64{&g.MinMW, &g.MaxMW, &g.C2, &g.C1, &g.C0} {
			codeMostlyZero(c, v)
		}
		wire.Each(c, (*[]grid.Point)(&g.Curve), grid.MaxCurvePoints, func(c *wire.Coder, p *grid.Point) {
			c.Float(&p.MW)
			c.Float(&p.Price)
		})
	})
	codeRatings := func(b *grid.Branch) {
		codeRating(c, &b.LimitMW)
		codeRating(c, &b.EmergencyMW)
	}
	wire.Each(c, &d.Lines, maxEntries, func(c *wire.Coder, b *grid.Branch) {
		codeBranch(c, b)
		codeRatings(b)
	})
	wire.Each(c, &d.Ties, maxTies, func(c *wire.Coder, t *grid.Tie) {
		codeTie(c, t)
		codeRatings(&t.Branch)
	})
	wire.Each(c, &d.Interfaces, grid.MaxInterfaces, codeLimitedInterface)
}

// Code implements wire.Value.
func (s *Schedule) Code(c *wire.Coder) {
	c.Floats(&s.OutputMW)
	c.Floats(&s.InjectionsMW)
	wire.Each(c, &s.Binding, maxWatched, codeConstraint)
}

func (d *Disclosure) equal(e *Disclosure) bool {
	return d.ID == e.ID && slices.Equal(d.Buses, e.Buses) && slices.EqualFunc(d.Gens, e.Gens, grid.Gen.Equal) &&
		slices.Equal(d.Lines, e.Lines) && slices.Equal(d.Ties, e.Ties) && slices.EqualFunc(d.Interfaces, e.Interfaces, grid.LimitedInterface.Equal)
}

// disclose answers either of the two rounds. A region takes a schedule on the
// witnesses' word, and checks it like any other result before it signs.
func (r *Region) disclose(from *state, slice *Slice) (next *state, err error) {
	next, residuals := &state{}, unmeasured()
	if slice.Closing {
		if from.report.Disclosure == nil {
			return nil, errors.New("a central solve must follow from a disclosure")
		}
		if next, err = r.adopt(slice); err != nil {
			return nil, err
		}
		residuals = &Residuals{}
	}
	next.report = &Report{BaseMW: make([]float64, len(slice.Prices)), Movable: from.report.Movable, Huge: from.report.Huge,
		Ratings: r.ratings, Residuals: residuals, Exports: r.statedExports(), Disclosure: &Disclosure{*r.data}}
	return next, nil
}

// adopt returns the state in which the region runs to a slice's schedule.
func (r *Region) adopt(slice *Slice) (*state, error) {
	plan := slice.Schedule
	if plan == nil || len(plan.OutputMW) != len(r.units) || !within(maxUnitMW, plan.OutputMW...) ||
		len(plan.InjectionsMW) != len(slice.Prices) || !within(maxMWPerRad, plan.InjectionsMW...) ||
		!ascending(plan.Binding, func(c Constraint) int { return c.Branch }) {
		return nil, errors.New("a schedule needs one sane output for each unit and injection for each boundary bus, and its lines ascending")
	}
	s := &state{slice: slice, promisedMW: slices.Clip(plan.InjectionsMW)}
	for _, c := range plan.Binding {
		l, ok := r.interior.line(c.Branch)
		if !ok || c.Shadow == 0 || !within(maxMultiplier, c.Shadow) {
			return nil, fmt.Errorf("the schedule cannot price branch %d", c.Branch)
		}
		s.watch, s.shadows = append(s.watch, r.newWatched(l)), append(s.shadows, c.Shadow)
	}
	prices := r.prices(s, slice.Prices, s.shadows)
	for i, u := range r.units { // the next interval starts from these
		s.supplies = append(s.supplies, supply{mw: plan.OutputMW[i], price: prices[u.bus], slope: u.neutral})
	}
	r.screenSchedule(s)
	if len(r.pinned) > 0 { // an ordinary round schedules their local flows too
		angles := r.injections(s, func(_ *unit, s supply) float64 { return s.mw })
		r.interior.spread(angles, sparse.Vector{})
		for _, w := range r.pinned {
			s.promisedMW = append(s.promisedMW, r.interior.flowMW(w.line, angles))
		}
	}
	return s, nil
}

func discloses(r *Report) bool { return r.Disclosure != nil }

// disclosed reports whether every region that is present has given its data.
func (m *market) disclosed() bool {
	return m.anyReport(discloses) && !m.anyReport(func(r *Report) bool { return !discloses(r) })
}

func (r *Report) validateBlank() error {
	if !within(0, r.BaseMW...) || len(r.Slopes)+len(r.Watched) > 0 || r.Reach != nil || r.Note != nil {
		return errors.New("a report that discloses its data must leave its model blank")
	}
	return nil
}
