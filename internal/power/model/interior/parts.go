package interior

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// This file serves only the checks of format 3, whose results have no points to reckon with.
//
// For each $/MWh of energy, a bus's loss part is a mean of those at its piece's boundary, less its own factor. A region
// states the range of those factors before it has seen a price, and its published parts are held to that.
// They must also add up to the losses that the round counted for it: see Charges.

// boundFactors gives each tangent that range. Only capacitors can take a factor past MaxSlope, and then no range is used.
func (x *Losses) boundFactors() {
	for bus, k := range x.tangent {
		if k >= 0 {
			t, factor := &x.tangents.Pieces[k], min(max(x.factors[bus], -model.MaxSlope), model.MaxSlope)+0
			t.LowFactor, t.HighFactor = min(t.LowFactor, factor), max(t.HighFactor, factor)
		}
	}
}

// AllowedParts are the parts that one bus's price may have. The range of its loss part holds if no reactance is negative.
type AllowedParts struct {
	Bus                       int
	Energy, LowLoss, HighLoss float64
}

// AllowParts lists those of each bus whose island has a price of energy. s must be open, and b valid and for it.
func AllowParts(s *model.StandIn, b *model.Boundary) []AllowedParts {
	if b.Losses == nil || s.Wiring == nil {
		return nil
	}
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // Open has done so
	n := study.network
	homes, byHome := n.Homes(), make([]AllowedParts, len(n.origins))
	told := b.Losses.Published()
	for home, p := range n.spans(homes, b) {
		byHome[home] = p.allow(told.At(home).Price)
	}
	list := make([]AllowedParts, 0, len(homes))
	for bus, home := range homes {
		if a := byHome[home]; a.Energy != 0 && !grid.IsLead(n.Buses[bus]) {
			a.Bus = n.Buses[bus]
			list = append(list, a)
		}
	}
	return list
}

// A span is what bounds the loss parts of one piece, at a price of 1.
type span struct {
	low, high             float64 // at its boundary
	lowFactor, highFactor float64
	inside                int // how many of its buses are neither leads nor at the boundary
}

// spans gives each piece's, at the index of its home.
func (n *Network) spans(homes []int, b *model.Boundary) []span {
	spans := slices.Repeat([]span{{low: math.Inf(1), high: math.Inf(-1)}}, len(n.origins))
	for at, part := range b.Losses.Parts {
		p := &spans[n.origins[at]]
		p.low, p.high, p.inside = min(p.low, part), max(p.high, part), p.inside-1
	}
	for _, t := range b.Ratings.Tangents.Pieces {
		spans[t.Bus].lowFactor, spans[t.Bus].highFactor = t.LowFactor, t.HighFactor
	}
	for bus, home := range homes {
		if !grid.IsLead(n.Buses[bus]) {
			spans[home].inside++
		}
	}
	return spans
}

// allow believes no factor that valid points could not give. On its way to the boundary, a MW leaves each bus once at most.
func (p span) allow(price float64) AllowedParts {
	most := 2 * grid.MaxLossSlope * float64(p.inside)
	a, b := price*(p.low-min(p.highFactor, most)), price*(p.high-max(p.lowFactor, -most))
	return AllowedParts{Energy: model.Rounded(price, model.StepsPerUnit), LowLoss: min(a, b), HighLoss: max(a, b)}
}

// A Charge is what the loss parts of one piece's prices take from its buses' injections, for what those lose in its own lines.
type Charge struct {
	PerH             float64
	SizePerH, SizeMW float64 // of its terms, and of those injections
}

// Charges returns each piece's, at the index of its first boundary bus. It takes what AllowParts does, and a part for each bus that that lists.
func Charges(s *model.StandIn, b *model.Boundary, parts []model.PriceParts) []Charge {
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // Open has done so
	n, told := study.network, b.Losses.Published()
	losses := make([]float64, len(n.Buses))
	for _, p := range parts {
		losses[n.Index(p.Bus)] = p.Loss
	}
	for _, e := range n.Edges {
		if grid.IsLead(n.Buses[e.From]) {
			losses[e.From] = losses[e.To]
		}
	}
	means, charges := n.Prices(told.Parts, nil, nil), make([]Charge, len(n.origins))
	for bus, home := range n.Homes() {
		c, perH := &charges[home], float64((float64(told.At(home).Price*means[bus])-losses[bus])*s.BusMW[bus])
		*c = Charge{c.PerH + perH, c.SizePerH + math.Abs(perH), c.SizeMW + math.Abs(s.BusMW[bus])}
	}
	return charges
}
