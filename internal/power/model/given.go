package model

import (
	"cmp"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Given is a grid.Given as a stand-in has it. A feed may state every line's status and ratings, and the stand-in
// already has those figures. So an input that repeats one takes only a bit.
type Given struct {
	// These mark the lines of the wiring whose status, or whose figure in LineRatings, is an input's.
	Closed, RateA, RateC contingency.Bitmap
	// Rest are for ties, open lines and interfaces, and the ratings that the stand-in does not show.
	Rest grid.Given
}

// SetGiven records the inputs that are in force on a stand-in which has its wiring and its ratings.
func (f *Frozen) SetGiven(all grid.Given) {
	g := Given{Rest: grid.Given{Interfaces: all.Interfaces}}
	mark := func(marks *contingency.Bitmap, at int) {
		if *marks == nil {
			*marks = make(contingency.Bitmap, (len(f.Wiring.Lines)+7)/8)
		}
		(*marks)[at/8] |= 1 << (at % 8)
	}
	line := func(id int) (int, bool) {
		return slices.BinarySearchFunc(f.Wiring.Lines, id, func(l grid.Branch, id int) int { return l.ID - id })
	}
	for _, o := range all.Outages {
		if at, wired := line(o.Branch); wired && o.InService {
			mark(&g.Closed, at)
		} else {
			g.Rest.Outages = append(g.Rest.Outages, o)
		}
	}
	for _, r := range all.Ratings {
		at, wired := line(r.Branch)
		if wired && r.RateA != nil && *r.RateA == f.LineRatings[at].LimitMW {
			mark(&g.RateA, at)
			r.RateA = nil
		}
		if wired && r.RateC != nil && *r.RateC == f.LineRatings[at].EmergencyMW {
			mark(&g.RateC, at)
			r.RateC = nil
		}
		if r.RateA != nil || r.RateC != nil {
			g.Rest.Ratings = append(g.Rest.Ratings, r)
		}
	}
	f.Given = g
}

// AllGiven is the reverse of SetGiven, for a stand-in that has a rating for each line.
func (f *Frozen) AllGiven() grid.Given {
	var marked grid.Inputs
	for at, l := range f.Wiring.Lines {
		if grid.IsLead(l.ID) { // only a liar marks one
			continue
		}
		if f.Given.Closed.Has(at) {
			marked.Outages = append(marked.Outages, grid.Outage{Branch: l.ID, InService: true})
		}
		if f.Given.RateA.Has(at) {
			marked.Ratings = append(marked.Ratings, grid.Rating{Branch: l.ID, RateA: new(f.LineRatings[at].LimitMW)})
		}
		if f.Given.RateC.Has(at) {
			marked.Ratings = append(marked.Ratings, grid.Rating{Branch: l.ID, RateC: new(f.LineRatings[at].EmergencyMW)})
		}
	}
	return f.Given.Rest.With(marked)
}

// Validate checks the inputs of a stand-in with so many lines, whose sender may be hostile.
func (g *Given) Validate(lines int) error {
	if max(len(g.Closed), len(g.RateA), len(g.RateC)) > (lines+7)/8 {
		return errors.New("a stand-in marks inputs for more lines than it has")
	}
	ascending := Ascending(g.Rest.Outages, func(o grid.Outage) int { return o.Branch }) &&
		Ascending(g.Rest.Ratings, func(r grid.Rating) int { return r.Branch }) &&
		Ascending(g.Rest.Interfaces, func(l grid.InterfaceLimit) int { return l.Interface })
	if !ascending {
		return errors.New("a stand-in's inputs must be in ascending order")
	}
	var err error
	for _, r := range g.Rest.Ratings {
		err = cmp.Or(err, r.Validate())
	}
	for _, l := range g.Rest.Interfaces {
		err = cmp.Or(err, l.Validate())
	}
	return err
}

// Code implements wire.Value. It takes one byte if there is no input.
func (g *Given) Code(c *wire.Coder) {
	isEmpty := func() bool {
		return len(g.Closed)+len(g.RateA)+len(g.RateC)+len(g.Rest.Outages)+len(g.Rest.Ratings)+len(g.Rest.Interfaces) == 0
	}
	some := !isEmpty()
	c.Bool(&some)
	if !some {
		return
	}
	g.Closed.Code(c)
	g.RateA.Code(c)
	g.RateC.Code(c)
	wire.Each(c, &g.Rest.Outages, MaxEntries, func(c *wire.Coder, o *grid.Outage) {
		wire.Uint(c, &o.Branch)
		c.Bool(&o.InService)
	})
	wire.Each(c, &g.Rest.Ratings, MaxEntries, func(c *wire.Coder, r *grid.Rating) {
		wire.Uint(c, &r.Branch)
		codeEither(c, &r.RateA, &r.RateC, func(_ int, mw *float64) { codeRating(c, mw) })
	})
	none := [2]grid.Bound{-grid.NoBound(), grid.NoBound()}
	wire.Each(c, &g.Rest.Interfaces, grid.MaxInterfaces, func(c *wire.Coder, l *grid.InterfaceLimit) {
		wire.Uint(c, &l.Interface)
		codeEither(c, &l.MinMW, &l.MaxMW, func(side int, b *grid.Bound) { codeBound(c, b, none[side]) })
	})
	if isEmpty() {
		c.Fail("an empty list of inputs is not left out")
	}
}

// codeEither codes two figures, each of which may be nil.
func codeEither[T any](c *wire.Coder, first, second **T, code func(side int, figure *T)) {
	has := [2]bool{*first != nil, *second != nil}
	c.Flags(&has[0], &has[1])
	for side, figure := range [2]**T{first, second} {
		if has[side] && c.Decoding() {
			*figure = new(T)
		}
		if has[side] {
			code(side, *figure)
		}
	}
}
