package gridtest

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// nearlyMW is how close to a bound counts as being at it. That errs toward finding no room.
const nearlyMW = 0.05

// CanSpare reports whether the units could make up for a share of some injections, which are given by bus, at a rate
// of under so many $/h for the whole. A share of 0 is any little. No flow may pass its limit, or grow if it is at that or over it, before or after an outage.
func (d Dispatch) CanSpare(regions []*grid.Region, outages grid.Contingencies, busMW map[int]float64, share, perH float64) bool {
	n, mw := assemble(regions), d.injections()
	var units []grid.Gen
	var moves []span
	cost := condition{span: span{math.Inf(-1), perH}}
	for _, g := range n.gens {
		low, high := limits(g)
		for _, bound := range []struct{ step, mw float64 }{{-nearlyMW, low}, {nearlyMW, high}} {
			if to := mw[g.ID] + bound.step; low < to && to < high {
				far := (bound.mw - mw[g.ID]) / share
				units, moves, cost.weights = append(units, g), append(moves, span{min(far, 0), max(far, 0)}), append(cost.weights, offerAt(g, to))
			}
		}
	}
	conditions := []condition{cost}
	keep := func(k loss, shareAt func(bus int) float64, within span) {
		c, sparedMW := condition{}, 0.0
		for _, g := range units {
			weight := shareAt(n.index[g.Bus])
			if pickups, trips := k.trips[g.ID]; trips {
				weight = 0
				for _, p := range pickups {
					weight += p.share * shareAt(n.index[p.bus])
				}
			}
			c.weights = append(c.weights, weight)
		}
		for _, bus := range slices.Sorted(maps.Keys(busMW)) {
			sparedMW += shareAt(n.index[bus]) * busMW[bus]
		}
		c.span = span{within.low + sparedMW, within.high + sparedMW}
		conditions = append(conditions, c)
	}
	limit := func(k loss, flowMW float64, rating span, sharesOf func() []float64) {
		room := span{(rating.low - flowMW) / share, (rating.high - flowMW) / share}
		if flowMW < rating.low+nearlyMW {
			room.low = 0
		}
		if flowMW > rating.high-nearlyMW {
			room.high = 0
		}
		if !math.IsInf(room.low, -1) || !math.IsInf(room.high, 1) {
			shares := sharesOf()
			keep(k, func(bus int) float64 { return shares[bus] }, room)
		}
	}
	flowMW, surplusMW := n.flows(mw)
	for _, island := range slices.Sorted(maps.Keys(surplusMW)) {
		keep(loss{}, func(bus int) float64 { return n.inIsland(bus, island) }, around(0, 1e-5))
	}
	for _, b := range n.branches {
		if b.LimitMW > 0 {
			limit(loss{}, flowMW[b.ID], around(0, b.LimitMW), func() []float64 { return n.shares(b) })
		}
	}
	for _, id := range slices.Sorted(maps.Keys(n.interfaces)) {
		f := n.interfaces[id]
		limit(loss{}, f.flowMW(flowMW), span{f.minMW, f.maxMW}, func() []float64 { return n.interfaceShares(f) })
	}
	if outages.On() {
		s := Security{Listed: outages.Has, Named: outages.Named, Busy: BusyBuses(regions)}
		_, _ = s.eachOutage(regions, func(k loss, rest *network, limited []grid.Branch) error {
			afterMW, _ := rest.flows(k.pickedUp(mw))
			for _, b := range limited {
				if b.EmergencyMW > 0 {
					limit(k, afterMW[b.ID], around(0, b.EmergencyMW), func() []float64 { return rest.shares(b) })
				}
			}
			return nil
		})
	}
	_, found := satisfy(moves, conditions)
	return found
}
