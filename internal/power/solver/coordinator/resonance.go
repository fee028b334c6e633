package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A series capacitor can cancel the lines that close a loop with it. One MW then drives millions round that loop, and
// the last decimal of an output decides the flows. Those lines may be another region's, and each have an ordinary reactance, so
// no one region's figures show it. The equivalents together do. So nothing is solved or countersigned on a network that
// magnifies more than mostMagnification, and the networks that the last dispatch saved are therefore safe to go back to.

// A second such loop can lie inside a region, where it multiplies the first. That region's equivalent states its Gain and its Capacitors for this.

// resonance says why nothing may be solved on a market's network, or returns nil. It is an *Unfit unless even the saved networks
// resonate, which takes a change in the pool's members or ties.
func resonance(m *market.Problem) error {
	if !resonates(m.Network, m.Meter) {
		return nil
	}
	loop := describeLoop(m.Network, m.Meter)
	// The regions that have switched are let in one by one. The halving ends on one that the network was calm without.
	changed := switched(m)
	calm, resonant := 0, len(changed)
	if resonatesWithout(m, changed) {
		return loop
	}
	for resonant-calm > 1 {
		if middle := (calm + resonant) / 2; resonatesWithout(m, changed[middle:]) {
			resonant = middle
		} else {
			calm = middle
		}
	}
	return &Unfit{Region: m.In[changed[calm]].Region, Loop: loop.Cause}
}

func resonates(n *market.Network, meter *market.Meter) bool {
	return n.Magnification(meter).Factor > mostMagnification
}

// switched lists the inputs whose network is not their saved one. Those with a capacitor come last. So
// in a new pool, where that is all of them, a region without one is never left out.
func switched(m *market.Problem) []int {
	var plain, others []int
	for i, x := range m.In {
		e := x.Ward()
		switch {
		case x.StandIn != nil:
		case x.Saved != nil && e.Equal(&x.Saved.Equivalent):
		case compensated(e):
			others = append(others, i)
		default:
			plain = append(plain, i)
		}
	}
	return append(plain, others...)
}

// compensated reports whether a region's equivalent shows a capacitor.
func compensated(e *model.Equivalent) bool {
	return e.Gain > 0 || slices.ContainsFunc(e.Links, func(l sparse.Edge) bool { return l.Weight < 0 }) ||
		slices.ContainsFunc(e.Ties, func(t grid.Tie) bool { return t.InService && t.MWPerRad < 0 })
}

// resonatesWithout tries the network as it would be if some inputs were left out.
func resonatesWithout(m *market.Problem, leftOut []int) bool {
	in := slices.Clone(m.In)
	for _, i := range leftOut {
		in[i] = model.Input{Region: in[i].Region, StandIn: cmp.Or(in[i].Saved, model.EmptyStandIn(in[i].Region))}
	}
	n, err := market.NewNetwork(in)
	return err != nil || resonates(n, m.Meter)
}

// describeLoop names the capacitor of a network that resonates. A region's own lines are not public, so those go by their boundary buses.
func describeLoop(n *market.Network, meter *market.Meter) *model.Failure {
	capacitor := n.Magnification(meter).Capacitor
	e := n.Edges[capacitor]
	regions := slices.Compact([]int{n.Equivalents[n.Owner(e.From)].Region, n.Equivalents[n.Owner(e.To)].Region})
	name := fmt.Sprintf("in region %d", regions[0])
	if tie := capacitor - (len(n.Edges) - len(n.Ties)); tie >= 0 {
		name = fmt.Sprintf("on branch %d", n.Ties[tie].ID)
	}
	return &model.Failure{Suspects: regions, Cause: fmt.Sprintf(
		"the series compensation %s, between buses %d and %d, all but cancels a loop: 1 MW would drive over %v MW round it",
		name, n.BusID(e.From), n.BusID(e.To), mostMagnification)}
}

// CheckResonance reports a loop for which one of these regions would be left out. They are ascending by ID.
func CheckResonance(regions []*grid.Region) error {
	equivalents := make([]*model.Equivalent, len(regions))
	for i, r := range regions {
		own, err := interior.New(r)
		if err != nil {
			return err
		}
		own.StateGain()
		equivalents[i] = own.Equivalent
	}
	return CheckEquivalents(equivalents)
}

// CheckEquivalents is CheckResonance for regions of which only the equivalents are known.
func CheckEquivalents(equivalents []*model.Equivalent) error {
	var in []model.Input
	for _, e := range equivalents {
		in = append(in, model.Input{Region: e.Region, Equivalent: e})
	}
	n, err := market.NewNetwork(in)
	if err != nil {
		return err
	}
	if meter := market.NewMeter(); resonates(n, meter) {
		return describeLoop(n, meter)
	}
	return nil
}

// arbitraryAngles are those of up to half a MW, either way, at each bus of a factored network.
func arbitraryAngles(n *market.Network) (angles []float64) {
	random := rand.New(rand.NewPCG(1, 1))
	for range n.Island {
		angles = append(angles, random.Float64()-0.5)
	}
	n.Factor.Solve(angles, nil)
	return angles
}

// selfCancelling finds a region whose own lines cancel on the only way between two parts of the pool, or returns nil.
// The last decimal of an output then decides what goes round that loop. The loop's flow is measured against what
// crosses the region, so no other region's reactances can get one left out whose own lines do not cancel.
func (c *copies) selfCancelling(opening *market.Problem) *Unfit {
	if opening.Factorise() != nil {
		return nil
	}
	all := arbitraryAngles(opening.Network)
	for i, r := range c.regions {
		if r == nil {
			continue
		}
		n, boundary, crossingMW := r.Region.Network, opening.Buses(all, i), 1.0
		for _, link := range n.Equivalent.Links {
			crossingMW += math.Abs(link.Weight * (boundary[link.From] - boundary[link.To]))
		}
		angles := n.Vector(make([]float64, len(n.Buses)))
		n.Spread(angles, sparse.Plain(boundary))
		for l, line := range n.Lines {
			if line.MWPerRad < 0 && math.Abs(n.FlowMW(l, angles)-line.ShiftMW) > cancellingGain*crossingMW {
				return &Unfit{Region: r.Region.Data.ID, Figure: fmt.Sprintf("series compensation on branch %d, which cancels its own lines,", line.ID)}
			}
		}
	}
	return nil
}
