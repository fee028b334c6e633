package coordinator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A series capacitor can cancel the lines that close a loop with it. One MW then drives millions round that loop, and
// no solve is accurate. Those lines may be another region's, and each have an ordinary reactance, so no one
// region's figures show it. But the last saved dispatch was solved, on the networks that its stand-ins have.

// resonator finds the region whose change of network has made the pool's resonate, or returns nil. Holding that
// region at its last saved network must calm the pool's, so a region that has switched elsewhere is never the one.
func resonator(m *market.Problem) (unfit *Unfit) {
	calmest := loopGain(m.In, m.Meter)
	if calmest <= resonantGain {
		return nil
	}
	for i, x := range m.In {
		if x.StandIn != nil || x.Saved == nil || m.Meter.Exhausted() ||
			slices.Equal(x.Equivalent.Links, x.Saved.Equivalent.Links) && slices.Equal(x.Equivalent.Ties, x.Saved.Equivalent.Ties) {
			continue
		}
		held := slices.Clone(m.In)
		held[i] = model.Input{Region: x.Region, StandIn: x.Saved}
		if gain := loopGain(held, m.Meter); gain < calmest/2 {
			unfit, calmest = &Unfit{x.Region, "change of network, after which the reactances of a loop all but cancel,"}, gain
		}
	}
	return unfit
}

// loopGain is the largest flow that some arbitrary injections drive, over their total. Without
// capacitors that is at most 1. It is infinite for a network that cannot be solved at all.
func loopGain(in []model.Input, meter *market.Meter) (gain float64) {
	n, err := market.NewNetwork(in)
	if err != nil || n.Factorise() != nil {
		return math.Inf(1)
	}
	meter.Add(int64(n.Factor.Size()+len(n.Edges)), factoredEdgeNs)
	angles, totalMW := arbitraryAngles(n)
	for _, e := range n.Edges {
		if !sparse.Stiff(e.Weight) { // a breaker's ends have the same angle to the last digit
			gain = max(gain, math.Abs(e.Weight*(angles[e.From]-angles[e.To]))/totalMW)
		}
	}
	return gain
}

// arbitraryAngles are those of up to half a MW, either way, at each bus of a factored network.
func arbitraryAngles(n *market.Network) (angles []float64, totalMW float64) {
	random := rand.New(rand.NewPCG(1, 1))
	for range n.Island {
		mw := random.Float64() - 0.5
		angles, totalMW = append(angles, mw), totalMW+math.Abs(mw)
	}
	n.Factor.Solve(angles, nil)
	return angles, totalMW
}

// selfCancelling finds a region whose own lines cancel on the only way between two parts of the pool, or returns nil.
// The last decimal of an output then decides what goes round that loop. The loop's flow is measured against what
// crosses the region, so no other region's reactances can get one left out whose own lines do not cancel.
func (c *copies) selfCancelling(opening *market.Problem) *Unfit {
	if opening.Factorise() != nil {
		return nil
	}
	all, _ := arbitraryAngles(opening.Network)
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
				return &Unfit{r.Region.Data.ID, fmt.Sprintf("series compensation on branch %d, which cancels its own lines,", line.ID)}
			}
		}
	}
	return nil
}
