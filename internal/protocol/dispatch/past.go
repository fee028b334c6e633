package dispatch

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// This file is the door for the dispatches of formats 1 to 4: see package past. An old part is shown as a Part
// with the same figures, so no reader needs to know the format. But its bytes and its hash stay the old one's.

// FromPast makes a Part of an old one. It must not be changed.
func FromPast(old past.AnyPart) Part {
	p, is3 := old.(*past.Part3)
	if !is3 {
		return fromFormat1or2(old.(*past.Part))
	}
	return Part{
		past: p, Region: p.Region, Covered: p.Covered, Inputs: p.Inputs, HeadroomMW: p.HeadroomMW, Commitment: p.Commitment,
		Outputs: p.Outputs, Starts: p.Starts, Overloads: p.Overloads, Curtailed: p.Curtailed, Listing: p.Listing,
		Exchanges: p.Exchanges, Boundary: p.Boundary, StandIn: p.StandIn,
	}
}

// AsFormat3or4 makes an old part of a document's figures. Its encoding leaves out whatever those formats lacked.
func (p *Part) AsFormat3or4(unguarded bool) Part {
	return FromPast(&past.Part3{
		Dates: past.Dates{
			Region: p.Region, Covered: p.Covered, Inputs: p.Inputs, HeadroomMW: p.HeadroomMW, Commitment: p.Commitment,
		},
		Outputs: p.Outputs, Starts: p.Starts, Overloads: p.Overloads, Curtailed: p.Curtailed, Listing: p.Listing,
		Unguarded: unguarded, Exchanges: p.Exchanges, Boundary: p.Boundary, StandIn: p.StandIn,
	})
}

func fromFormat1or2(old *past.Part) Part {
	output := func(e past.Entry) model.Output { return model.Output{Gen: e.ID, MW: e.Value} }
	price := func(e past.Entry) model.Price { return model.Price{Bus: e.ID, LMP: e.Value} }
	constraint := func(e past.Entry) model.Constraint { return model.Constraint{Branch: e.ID, Shadow: e.Value} }
	unbalance := func(e past.Entry) model.Unbalance { return model.Unbalance{Bus: e.ID, MW: e.Value} }
	overload := func(e past.Entry) model.Overload { return model.Overload{Branch: e.ID, MW: e.Value} }
	curtailment := func(e past.Entry) model.Curtailment { return model.Curtailment{Bus: e.ID, MW: e.Value} }
	exchange := func(x past.Exchange) model.Exchange {
		return model.Exchange{Neighbour: x.Neighbour, ImportMW: x.ImportMW, PaymentPerH: x.PaymentPerH}
	}
	sum := func(s past.Sum) model.BindingSum {
		return model.BindingSum{
			Branch: s.Branch, Contingency: s.Contingency, Interface: s.Interface, Shadow: s.Shadow, OverMW: s.OverMW,
		}
	}
	return Part{
		past: old, Region: old.Region, Covered: old.Covered, Inputs: old.Inputs, HeadroomMW: old.HeadroomMW,
		Outputs: model.Outputs{
			Gens: lift(old.Gens, output), Prices: lift(old.Prices, price), Constraints: lift(old.Constraints,
				constraint),
			Shortages: lift(old.Shortages, unbalance), Surpluses: lift(old.Surpluses, unbalance), LoadMW: old.LoadMW,
			CostPerH: old.CostPerH, LoadPaymentPerH: old.LoadPaymentPerH, GenRevenuePerH: old.GenRevenuePerH,
		},
		Starts: lift(old.Starts, output), Overloads: lift(old.Overloads, overload), Curtailed: lift(old.Curtailed,
			curtailment),
		Listing: model.Listing{
			Sums: lift(old.Sums, sum),
			Count: contingency.Count{Checked: old.Count.Checked, Skipped: old.Count.Skipped,
				Singular: old.Count.Singular},
		},
		Exchanges: lift(old.Exchanges, exchange), Boundary: old.Boundary, StandIn: old.StandIn,
	}
}

func lift[Old, New any](list []Old, convert func(Old) New) (lifted []New) {
	for _, entry := range list {
		lifted = append(lifted, convert(entry))
	}
	return lifted
}

// IsPast reports whether the part is an old one.
func (p *Part) IsPast() bool { return p.past != nil }

// IsFormat1or2 reports whether the part is of one of those. Nobody keeps the stand-in that it names.
func (p *Part) IsFormat1or2() bool {
	_, is := p.past.(*past.Part)
	return is
}

// Past is the old part that p stands for, or nil.
func (p *Part) Past() past.AnyPart { return p.past }

// Today returns the part's figures as a part of today's format.
func (p Part) Today() Part {
	p.past = nil
	return p
}

// WasUnguarded reports whether format 3 left the absent region's lines out of N-1.
func (p *Part) WasUnguarded() bool {
	old, is := p.past.(*past.Part3)
	return is && old.Unguarded
}

// PricedSums are the pairs and interfaces that bind. Format 3 also listed the overloads of pairs that it had let go of.
func (p *Part) PricedSums() []model.BindingSum {
	if !p.IsPast() {
		return p.Listing.Sums
	}
	return slices.DeleteFunc(slices.Clone(p.Listing.Sums), func(s model.BindingSum) bool { return s.Shadow == 0 })
}

// ViolationsUnder is Violations for the parts of a dispatch in any format. Before format 4, each had its kind's price.
func ViolationsUnder(r *pool.Roster, parts ...Part) []Violation {
	prices := r.Settings.Market.Penalties
	list := Violations(prices, parts...)
	for i := 0; r.Format < 4 && i < len(list); i++ {
		switch v := &list[i]; {
		case v.Kind == Shortage:
			v.Price = prices.ShortagePrice
		case v.Kind == Surplus:
			v.Price = prices.SurplusPrice
		case v.Contingency != 0, v.Named != 0:
			v.Price = prices.ContingencyPriceCap
		}
	}
	return list
}

// A pastLeaf is that of an old part, which is never sent as a leaf.
type pastLeaf struct {
	hash       merkle.Hash
	format1or2 bool
}

func (l Leaf) isPast() bool { return l.past != pastLeaf{} }

// suits reports whether a leaf is of a roster's format. The same bytes could mean other figures in another.
func (l Leaf) suits(r *pool.Roster) bool {
	return l.isPast() == r.IsPast() && l.past.format1or2 == r.IsFormat1or2()
}

// AcrossLeaf stands for the leaf that an old excerpt shows of a neighbour.
func AcrossLeaf(a *past.Across) Leaf { return Leaf{Region: a.Region, past: pastLeaf{hash: a.Leaf()}} }

// codePast reports whether the part is an old one, and if so codes it.
func (p *Part) codePast(c *wire.Coder) bool {
	if p.past != nil {
		p.past.Code(c)
	} else if old := past.NewPart(c.Peek()); old != nil {
		old.Code(c)
		*p = FromPast(old)
	}
	return p.past != nil
}

// showsBefore reports whether Before is the region's leaf in the last dispatch. If that is old, Before is
// the leaf that the same figures have today.
func (h *Held) showsBefore(g *Holding) bool {
	if !g.then.IsPast() {
		return h.Past == nil && h.Before.In(g.then, g.last, h.Path)
	}
	return h.Past != nil && h.Past.Leaf().In(g.then, g.last, h.Path) && new(h.Past.Today()).Leaf() == h.Before
}

// names reports whether the basis has the stand-in with this digest in the last dispatch.
func (b *Basis) names(g *Holding, digest pool.Hash) bool {
	if g.then.IsPast() {
		return b.Signed == nil && b.Past.Digest() == digest
	}
	return b.Signed != nil && len(b.Past) == 0 && StandInDigest(b.Signed) == digest
}

// withPastRead returns the basis with an old stand-in read as today's are.
func (b Basis) withPastRead() (_ *Basis, err error) {
	if len(b.Past) > 0 {
		b.Signed, err = b.Past.Read()
		b.Signed.Unmarked = true
	}
	return &b, err
}
