package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A region that shares an outside network states its figures for that among its Ratings. Every slice has the
// pool's ruling on them: see grid.Rule. A report echoes the ruling that it was made under, and an
// opening one was made under none. So a holder takes one more round whenever its ruling changes.
//
// Most pools have none of this, so each of these fields is left out while it is zero.

var errOutside = errors.New("the figures for networks outside the pool are out of range")

// validateFigures checks some interchange, and amounts that may be up to so large.
func validateFigures(list []grid.Interchange, mostMW float64, mw ...float64) error {
	insane := func(x grid.Interchange) bool { return x.Network < 1 || x.Validate() != nil }
	if slices.ContainsFunc(list, insane) || !dense.Within(mostMW, mw...) {
		return errOutside
	}
	return nil
}

func validateOutside(f grid.OutsideFigures) error {
	mw := []float64{f.LoopMW, f.ReturnMW, f.AllReturnMW}
	for _, l := range f.Followed {
		mw = append(mw, l.PerMW, l.FixedMW)
	}
	return validateFigures(f.Interchange, grid.MaxMW, mw...)
}

// validateRuling checks that of a region with so many ties. Its amounts are sums over all the holders.
func validateRuling(r grid.Ruling, ties int) error {
	if len(r.TiesMW) != 0 && len(r.TiesMW) != ties {
		return errOutside
	}
	return validateFigures(r.Interchange, MaxMoney, r.Firm.NetMW, r.Firm.InnerMW, dense.Largest(r.TiesMW))
}

// codeFigures codes some interchange, and then some amounts.
func codeFigures(c *wire.Coder, list *[]grid.Interchange, mw ...*float64) {
	wire.Each(c, list, grid.MaxInterchange, func(c *wire.Coder, x *grid.Interchange) {
		wire.Uint(c, &x.Network)
		c.Float(&x.ExportMW)
	})
	for _, v := range mw {
		codeMostlyZero(c, v)
	}
}

// codeOutside is followed by a list by tie.
func codeOutside(c *wire.Coder, f *grid.OutsideFigures) {
	codeUnlessZero(c, MaxTies, func() bool { return f.IsZero() }, func() {
		codeFigures(c, &f.Interchange, &f.LoopMW, &f.ReturnMW, &f.AllReturnMW)
		wire.Uint(c, &f.Interval)
		wire.Each(c, &f.Ends, grid.MaxInterchange, func(c *wire.Coder, e *grid.LinkEnd) {
			wire.Uint(c, &e.Link)
			wire.Uint(c, &e.Region)
		})
		wire.Each(c, &f.Followed, 2*grid.MaxInterchange, func(c *wire.Coder, l *grid.Followed) {
			wire.Uint(c, &l.Network)
			wire.Uint(c, &l.Link)
			c.Float(&l.PerMW)
			codeMostlyZero(c, &l.FixedMW)
		})
	})
}

// codeEchoedTerms is followed by a list by boundary bus.
func codeEchoedTerms(c *wire.Coder, t *grid.Terms) {
	codeUnlessZero(c, MaxBoundaryBuses, func() bool { return t.IsZero() }, func() {
		codeFigures(c, &t.Interchange, &t.Firm.NetMW, &t.Firm.InnerMW)
	})
}

// codeRuling is followed by a list by tie.
func codeRuling(c *wire.Coder, r *grid.Ruling) {
	codeUnlessZero(c, MaxTies, func() bool { return r.IsZero() }, func() {
		codeFigures(c, &r.Interchange, &r.Firm.NetMW, &r.Firm.InnerMW)
		wire.Each(c, &r.TiesMW, MaxTies, codeMostlyZero)
	})
}

// DisclosureOf has a region's outside networks only if a ruling could need them.
func DisclosureOf(data *grid.Region) *Disclosure {
	d := &Disclosure{*data}
	d.Stores, d.Stored = nil, nil // those show only in their generators' offers
	if !data.TakesRulings() {
		d.Outside, d.OutsideLinks = nil, nil
	}
	return d
}

// codeOutside is followed by the disclosure's ties.
func (d *Disclosure) codeOutside(c *wire.Coder) {
	codeUnlessZero(c, MaxTies, func() bool { return !d.hasOutside() }, func() { disclosedOutside{d}.Code(c) })
}

func (d *Disclosure) hasOutside() bool { return len(d.Outside)+len(d.OutsideLinks) > 0 }

// A disclosedOutside is what a ruling needs of a disclosure.
type disclosedOutside struct{ *Disclosure }

func (d disclosedOutside) Code(c *wire.Coder) {
	codeTrade(c, &d.Outside, &d.OutsideLinks)
	if d.hasOutside() {
		wire.Uint(c, &d.Interval)
	}
}

func codeTrade(c *wire.Coder, networks *[]grid.Outside, links *[]grid.OutsideLink) {
	wire.Each(c, networks, grid.MaxInterchange, func(c *wire.Coder, o *grid.Outside) {
		wire.Uint(c, &o.ID)
		c.Float(&o.ExportMW)
		c.Flags(&o.Scheduled)
		codeShares(c, &o.Gateways)
	})
	wire.Each(c, links, grid.MaxInterchange, func(c *wire.Coder, l *grid.OutsideLink) {
		codeLink(c, &l.Link)
		c.Float(&l.ScheduledMW)
		for side := range l.Ends {
			wire.Uint(c, &l.Ends[side].Network)
			codeShares(c, &l.Ends[side].Shares)
		}
	})
}

func codeShares(c *wire.Coder, shares *[]grid.Gateway) {
	wire.Each(c, shares, MaxEntries, func(c *wire.Coder, g *grid.Gateway) {
		wire.Uint(c, &g.Bus)
		c.Float(&g.Share)
	})
}

// After returns a valid disclosure as it is to be dispatched after a ruling.
func (d *Disclosure) After(r grid.Ruling) *Disclosure { return &Disclosure{*d.Ruled(r.Terms)} }

// RulingsOn returns those of all the inputs of a round, by region. It is nil if no region states any figure.
func RulingsOn(in []Input) map[int]grid.Ruling {
	if !slices.ContainsFunc(in, func(x Input) bool { return !x.Ratings().Outside.IsZero() }) {
		return nil
	}
	holders := make([]grid.Holder, len(in))
	for i := range in {
		x := &in[i]
		holders[i] = grid.Holder{Region: x.Region, Ties: x.Ward().Ties, Stated: x.Ratings().Outside, Absent: x.StandIn != nil && !x.Present}
	}
	return grid.Rule(holders)
}

// TradeOn returns a stand-in's trade on the figures that its region stated, but for some that were ruled.
func (f *Frozen) TradeOn(ruled []grid.Interchange) grid.Trade {
	figures := slices.DeleteFunc(slices.Clone(f.Ratings.Outside.Interchange), func(x grid.Interchange) bool {
		return slices.ContainsFunc(ruled, func(y grid.Interchange) bool { return x.Network == y.Network })
	})
	return f.Trade.On(append(figures, ruled...))
}

// codeTrade is followed by a list by bus.
func (f *Frozen) codeTrade(c *wire.Coder) {
	codeUnlessZero(c, MaxEntries, func() bool { return f.Trade.IsZero() }, func() {
		codeTrade(c, &f.Trade.Networks, &f.Trade.Links)
		wire.Each(c, &f.Trade.Unserved, MaxEntries, func(c *wire.Coder, l *grid.Load) {
			wire.Uint(c, &l.Bus)
			c.Float(&l.MW)
		})
	})
}

// codeRuled is followed by a list by bus.
func (o *Outputs) codeRuled(c *wire.Coder) {
	codeUnlessZero(c, MaxEntries, func() bool { return len(o.Ruled) == 0 }, func() { codeFigures(c, &o.Ruled) })
}

// Rescheduled returns a held region's outputs on the schedules to which its stand-in has been moved.
func (o Outputs) Rescheduled(signed, moved *Frozen) Outputs {
	ruled := moved.Trade.Unlike(signed.Ratings.Outside.Interchange)
	if !slices.Equal(ruled, o.Ruled) {
		loadMW := func(t grid.Trade) float64 { return Rounded(t.LoadMW(), StepsPerUnit) } // so that no rounding adds up
		o.LoadMW, o.Ruled = Rounded(o.LoadMW-loadMW(signed.TradeOn(o.Ruled))+loadMW(moved.Trade), StepsPerUnit), ruled
		for i, l := range moved.Trade.Unserved {
			if signed.Trade.Unserved[i].MW > 0 {
				o.Shortages = withUnbalance(o.Shortages, Unbalance{l.Bus, l.MW})
			} else {
				o.Surpluses = withUnbalance(o.Surpluses, Unbalance{l.Bus, -l.MW})
			}
		}
	}
	return o
}

// withUnbalance returns a copy of a list in which one bus has another amount, or none.
func withUnbalance(list []Unbalance, v Unbalance) []Unbalance {
	list = slices.DeleteFunc(slices.Clone(list), func(old Unbalance) bool { return old.Bus == v.Bus })
	v.MW = Rounded(v.MW, StepsPerUnit)
	if v.MW > 0 {
		list = append(list, v)
		slices.SortFunc(list, func(a, b Unbalance) int { return a.Bus - b.Bus })
	}
	return list
}

// HeldTrade returns a region's trade as the stand-in that goes with these outputs has it.
func (o *Outputs) HeldTrade(t grid.Trade) grid.Trade {
	if t.IsZero() {
		return t
	}
	unservedMW := map[int]float64{}
	for _, v := range o.Surpluses {
		unservedMW[v.Bus] = -v.MW
	}
	for _, v := range o.Shortages {
		unservedMW[v.Bus] = v.MW
	}
	t.Unserved = nil
	for _, l := range t.Loads() {
		l.MW = unservedMW[l.Bus]
		if l.MW != 0 {
			t.Unserved = append(t.Unserved, l)
		}
	}
	return t
}
