package inputs_test

import (
	"slices"

	"tieline.dev/tieline/internal/lab/modeltest"
	"tieline.dev/tieline/internal/power/grid"
)

// The truth knows equipment by its hidden identity, and never looks at a register.

// A week is one model of a region.
type week struct {
	file  *grid.Region // as the operator's recut has made it, from a shuffled export
	truth *grid.Region // as it really is
	// pieces are the region's, each with the interval that the model which brought it was meant for.
	pieces []*modeltest.Piece
	since  map[*modeltest.Piece]uint64
	// built are the buses that the grid has got since it was founded, and bought what has had another owner.
	built, bought map[*modeltest.Piece]bool
	keys          map[*modeltest.Piece]string // as that week's export has them
}

func (w *week) has(p *modeltest.Piece) bool {
	_, has := w.since[p]
	return has
}

// A fact is one figure that an operator has given for a true piece of equipment.
type fact struct {
	*modeltest.Piece
	figure   string
	interval uint64
	value    float64
	filed    bool
	cell     string // by which its row points to the piece
}

// listOfFigure has the list in which each figure is given.
var listOfFigure = map[string]string{
	"load": "loads", "pmax": "offers", "cost": "offers", "reading": "telemetry",
	"status": "outages", "rating": "ratings", "flow": "flows", "link": "links",
}

var figuresOfKind = map[grid.Kind][]string{
	grid.BusKind: {"load"}, grid.GenKind: {"pmax", "pmax", "cost"},
	grid.BranchKind: {"status", "rating", "flow"}, grid.LinkKind: {"link"},
}

// holding returns the fact that holds for a figure in an interval, or nil.
func (w *week) holding(facts []fact, p *modeltest.Piece, figure string, interval uint64) (newest *fact) {
	for i := range facts {
		f := &facts[i]
		if f.Piece != p || f.figure != figure || f.interval > interval || f.interval < w.since[p] {
			continue
		}
		if newest == nil || f.interval > newest.interval || f.interval == newest.interval && !f.filed {
			newest = f
		}
	}
	if newest != nil && figure == "reading" && newest.interval != interval {
		return nil
	}
	return newest
}

// trueData is what the region must bid. It also says what the operator must have been warned of.
func (w *week) trueData(facts []fact, interval uint64) (r *grid.Region, warnings []string) {
	r = w.truth.Clone()
	about := map[*modeltest.Piece][]fact{}
	for _, f := range facts {
		about[f.Piece] = append(about[f.Piece], f)
	}
	for _, p := range w.pieces {
		given := func(figure string, set func(value float64)) bool {
			f := w.holding(about[p], p, figure, interval)
			if f != nil {
				set(f.value)
			}
			return f != nil
		}
		switch p.Kind {
		case grid.BusKind:
			bus := &r.Buses[slices.IndexFunc(r.Buses, func(b grid.Bus) bool { return b.ID == p.ID })]
			if !given("load", func(mw float64) { bus.LoadMW = mw }) && w.built[p] {
				bus.LoadMW, warnings = 0, append(warnings, "has no load until it is given one")
			}
		case grid.GenKind:
			g := r.Gen(p.ID)
			given("pmax", func(mw float64) { // every offer was within the rating of its day
				if mw > g.MaxMW {
					warnings = append(warnings, "older than the file that lowers")
				}
				g.MaxMW = min(mw, g.MaxMW)
			})
			given("cost", func(price float64) { g.C1, g.Unpriced = price, false })
			given("reading", func(mw float64) { g.TelemetryMW = &mw })
		case grid.BranchKind:
			b := r.Branch(p.ID)
			given("status", func(on float64) { b.InService = on == 1 })
			given("rating", func(mw float64) { b.LimitMW = mw })
			given("flow", func(mw float64) { b.PointMW = mw })
		case grid.LinkKind:
			given("link", func(on float64) { r.Link(p.ID).InService = on == 1 })
		}
	}
	return r, warnings
}

// lacking lists what an operator has yet to give, and reports whether the region must sit out for that.
func (w *week) lacking(facts []fact, interval uint64) (all []fact, sitsOut bool) {
	for _, p := range w.pieces {
		var figures []string
		switch {
		case p.Kind == grid.BusKind && w.bought[p]:
			figures = []string{"load"}
		case p.Kind == grid.GenKind && w.bought[p]:
			figures = []string{"pmax"}
		}
		if p.Kind == grid.GenKind && w.truth.Gen(p.ID).Unpriced {
			figures = append(figures, "cost")
		}
		for _, figure := range figures {
			if w.holding(facts, p, figure, interval) == nil {
				all = append(all, fact{Piece: p, figure: figure, interval: interval})
				sitsOut = sitsOut || p.Kind == grid.BusKind || w.truth.Gen(p.ID).InService
			}
		}
	}
	return all, sitsOut
}
