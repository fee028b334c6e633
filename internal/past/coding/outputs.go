package coding

import (
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// This file has what formats 3 and 4 published of a region: see "Dispatches" in docs/formats.md.

// Outputs codes all of a region's own figures.
func Outputs(c *wire.Coder, o *model.Outputs) {
	Quantities(c, o)
	Reserves(c, o)
	Millionths(c, &o.LossMW, 0)
	Prices(c, o)
	OwnPrices(c, o)
	PriceParts(c, o)
}

// Quantities codes its set points, shortages, surpluses, load and cost.
func Quantities(c *wire.Coder, o *model.Outputs) {
	SetPoints(c, &o.Gens)
	if Marked(c, MaxEntries, len(o.Ruled) > 0) {
		codeInterchange(c, &o.Ruled)
		if len(o.Ruled) == 0 {
			c.Fail("an empty field is not left out")
		}
	}
	for _, list := range []*[]model.Unbalance{&o.Shortages, &o.Surpluses} {
		ByID(c, list, func(v *model.Unbalance) *int { return &v.Bus }, func(v *model.Unbalance) { codeFigure(c, &v.MW, 0) })
	}
	Millionths(c, &o.LoadMW, 0)
	c.Float(&o.CostPerH)
}

// SetPoints codes outputs or starts.
func SetPoints(c *wire.Coder, list *[]model.Output) {
	ByID(c, list, func(g *model.Output) *int { return &g.Gen }, func(g *model.Output) { codeFigure(c, &g.MW, 0) })
}

func codeInterchange(c *wire.Coder, list *[]grid.Interchange) {
	codeList(c, list, func(x *grid.Interchange) {
		wire.Uint(c, &x.Network)
		c.Float(&x.ExportMW)
	})
}

// Reserves codes its awards and obligations.
func Reserves(c *wire.Coder, o *model.Outputs) {
	codeAwards(c, &o.Awards)
	codeObligations(c, &o.Obligations)
}

func codeAwards(c *wire.Coder, list *model.Awards) {
	codeList(c, (*[]model.Award)(list), func(a *model.Award) {
		codeNumbers(c, &a.Gen, &a.Product)
		codeFigure(c, &a.MW, 0)
	})
}

func codeObligations(c *wire.Coder, list *[]grid.Obligation) {
	codeList(c, list, func(o *grid.Obligation) {
		codeNumbers(c, &o.Zone, &o.Product)
		c.Float(&o.MW)
	})
}

// Prices codes those of its buses and branches, and its payments.
func Prices(c *wire.Coder, o *model.Outputs) {
	var before int64 // each price is given less the one before
	ByID(c, &o.Prices, func(p *model.Price) *int { return &p.Bus },
		func(p *model.Price) { before = codeFigure(c, &p.LMP, before) })
	ByID(c, &o.Constraints, func(l *model.Constraint) *int { return &l.Branch },
		func(l *model.Constraint) { Shadow(c, &l.Shadow) })
	c.Float(&o.LoadPaymentPerH)
	c.Float(&o.GenRevenuePerH)
	codeList(c, &o.Dead, func(d *model.DeadBus) { codeNumbers(c, &d.Bus, &d.PricedAs) })
	wire.Uint(c, &o.Watched)
}

// OwnPrices codes those of the generators that may be lost.
func OwnPrices(c *wire.Coder, o *model.Outputs) {
	var before int64
	ByID(c, &o.OwnPrices, func(p *model.OwnPrice) *int { return &p.Gen },
		func(p *model.OwnPrice) { before = codeFigure(c, &p.LMP, before) })
}

// PriceParts codes the energy and loss parts of its prices.
func PriceParts(c *wire.Coder, o *model.Outputs) {
	var energy, loss int64
	ByID(c, &o.Parts, func(p *model.PriceParts) *int { return &p.Bus }, func(p *model.PriceParts) {
		energy, loss = Millionths(c, &p.Energy, energy), Millionths(c, &p.Loss, loss)
	})
}

// Overloads codes those of its ratings.
func Overloads(c *wire.Coder, list *model.Overloads) {
	ByID(c, (*[]model.Overload)(list), func(v *model.Overload) *int { return &v.Branch },
		func(v *model.Overload) { Millionths(c, &v.MW, 0) })
}

// Curtailments codes how far its held exchange gave way.
func Curtailments(c *wire.Coder, list *model.Curtailments) {
	ByID(c, (*[]model.Curtailment)(list), func(v *model.Curtailment) *int { return &v.Bus },
		func(v *model.Curtailment) { Millionths(c, &v.MW, 0) })
}

// Limits codes all of a listing but its losses.
func Limits(c *wire.Coder, l *model.Listing, unguarded *bool) {
	codeList(c, &l.Sums, func(s *model.BindingSum) {
		codeNumbers(c, &s.Branch, &s.Contingency, &s.Interface)
		Shadow(c, &s.Shadow)
		codeFigure(c, &s.OverMW, 0)
	})
	Count(c, &l.Count, unguarded)
	LinkFlows(c, &l.HVDC)
}

// Count codes that of its contingencies. A region that format 3 left unguarded has only singular ones.
func Count(c *wire.Coder, n *contingency.Count, unguarded *bool) {
	const singularMark, unguardedMark = MaxID + 1, MaxID + 2
	checked := n.Checked
	if *unguarded {
		checked = unguardedMark
	}
	if Rare(c, &checked, singularMark, n.Singular != 0, func() { wire.Uint(c, &n.Singular) }) && n.Singular == 0 {
		c.Fail("a zero is written out in full")
	}
	if checked != unguardedMark {
		wire.Uint(c, &n.Skipped)
	}
	switch {
	case !c.Decoding():
	case checked == unguardedMark:
		*unguarded = true
	default:
		n.Checked = checked
	}
}

// LinkFlows codes those of its HVDC links.
func LinkFlows(c *wire.Coder, list *model.LinksMW) {
	codeList(c, (*[]model.LinkMW)(list), func(l *model.LinkMW) {
		codeNumbers(c, &l.Link, &l.Buses[0], &l.Buses[1], &l.Regions[0], &l.Regions[1])
		c.Bool(&l.InService)
		for _, mw := range []*float64{&l.MW, &l.ReliefMW[0], &l.ReliefMW[1]} {
			codeFigure(c, mw, 0)
		}
		c.Float(&l.CostPerH)
	})
}

// Losses codes those of the islands that it lists.
func Losses(c *wire.Coder, list *model.AllLost) {
	codeList(c, (*[]model.Lost)(list), func(x *model.Lost) {
		wire.Uint(c, &x.Bus)
		for _, v := range []*float64{&x.MW, &x.Price, &x.GapMW} {
			Millionths(c, v, 0)
		}
	})
}

// Exchanges codes what it trades with its neighbours.
func Exchanges(c *wire.Coder, list *model.Exchanges) {
	codeList(c, (*[]model.Exchange)(list), func(x *model.Exchange) {
		wire.Uint(c, &x.Neighbour)
		c.Float(&x.ImportMW)
		c.Float(&x.PaymentPerH)
		ByID(c, &x.Ties, func(t *model.TieFlow) *int { return &t.Branch }, func(t *model.TieFlow) {
			codeFigure(c, &t.ImportMW, 0)
			codeFigure(c, &t.Price, 0)
		})
		codeSparse(c, &x.LinksMW, &x.LinksPerH)
	})
}
