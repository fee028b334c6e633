package dispatch

import (
	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// This file is the door for the dispatches of formats 1 and 2: see package past. An old part is shown as a Part
// with the same figures, so no reader needs to know the format. But its bytes and its hash stay the old one's.

// FromPast makes a Part of an old one. It must not be changed.
func FromPast(old *past.Part) Part {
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

// IsPast reports whether the part is an old one. Nobody keeps the stand-in that it names.
func (p *Part) IsPast() bool { return p.past != nil }

func (l Leaf) isPast() bool { return l.past != merkle.Hash{} }

// PastParts is the reverse of FromPast. It has nil for a part that is not old.
func PastParts(parts []Part) []*past.Part {
	return lift(parts, func(p Part) *past.Part { return p.past })
}

// codePast reports whether the part is an old one, and if so codes it. An old one never begins with a zero.
func (p *Part) codePast(c *wire.Coder) bool {
	switch next := c.Peek(); {
	case p.past != nil:
		p.past.Code(c)
	case len(next) > 0 && next[0] != 0:
		old := new(past.Part)
		old.Code(c)
		*p = FromPast(old)
	}
	return p.past != nil
}
