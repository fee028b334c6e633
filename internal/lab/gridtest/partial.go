package gridtest

import (
	"errors"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Feasible reports whether any dispatch keeps every hard limit to within the least by which
// a pool lets it give way. It says yes only if it has found one.
func Feasible(regions []*grid.Region) bool {
	const balanceMW, toleranceMW = 2.5e-6, 5e-6
	n := assemble(regions)
	idleMW, surplusMW := n.flows(nil)
	var outputs []span
	for _, g := range n.gens {
		low, high := limits(g)
		outputs = append(outputs, span{low, high})
	}
	byGen := func(weight func(bus int) float64) (weights []float64) {
		for _, g := range n.gens {
			weights = append(weights, weight(n.index[g.Bus]))
		}
		return weights
	}
	toSlack := func(shares []float64) []float64 {
		return byGen(func(bus int) float64 { return shares[bus] - shares[n.slack[n.island[bus]]] })
	}
	var conditions []condition
	for _, island := range slices.Sorted(maps.Keys(surplusMW)) {
		members := byGen(func(bus int) float64 { return n.inIsland(bus, island) })
		conditions = append(conditions, condition{members, around(-surplusMW[island], balanceMW)})
	}
	for _, b := range n.branches {
		if b.LimitMW > 0 && n.priceCap[b.ID] == 0 {
			shares := n.shares(b)
			conditions = append(conditions, condition{toSlack(shares), around(-idleMW[b.ID], b.LimitMW+toleranceMW)})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(n.interfaces)) {
		if f := n.interfaces[id]; f.priceCap == 0 {
			shares, mw := n.interfaceShares(f), f.flowMW(idleMW)
			room := span{f.minMW - mw - toleranceMW, f.maxMW - mw + toleranceMW}
			conditions = append(conditions, condition{toSlack(shares), room})
		}
	}
	if regions[0].ContingencyPriceCap == 0 {
		_, _ = SecurityOf(regions).eachOutage(regions, func(_ loss, rest *network, limited []grid.Branch) error {
			idleMW, _ := rest.flows(nil)
			for _, b := range limited {
				if b.EmergencyMW > 0 {
					shares := rest.shares(b)
					conditions = append(conditions, condition{toSlack(shares), around(-idleMW[b.ID], b.EmergencyMW+toleranceMW)})
				}
			}
			return nil
		})
	}
	x, found := satisfy(outputs, conditions)
	mw := map[int]float64{}
	for i := range x {
		mw[n.gens[i].ID] = x[i]
	}
	d := Dispatch{MW: mw, Overload: map[int]float64{}, InterfaceOverload: map[int]float64{}}
	flowMW, _ := n.flows(mw)
	for _, b := range n.branches {
		if n.priceCap[b.ID] > 0 {
			d.Overload[b.ID] = max(0, math.Abs(flowMW[b.ID])-b.LimitMW)
		}
	}
	for id, f := range n.interfaces {
		if mw := f.flowMW(flowMW); f.priceCap > 0 {
			d.InterfaceOverload[id] = f.overloadMW(mw)
		}
	}
	_, err := n.feasible(d)
	return found && err == nil
}

func (n *network) inIsland(bus, island int) float64 {
	if n.island[bus] == island {
		return 1
	}
	return 0
}

// shares says, for each bus, how much of a MW injected there flows on a branch.
func (n *network) shares(b grid.Branch) []float64 {
	push := map[int]float64{b.ID: 1}
	shares, _ := n.drive(make([]float64, len(n.buses)), func(b grid.Branch) float64 { return push[b.ID] })
	return shares
}

// CheckOptimalInPart is CheckOptimal for a dispatch that lacks some prices. It
// passes if the missing ones can be filled in so that the conditions hold.
//
// The dispatch lists no price for some buses, whose generators the caller has
// fixed with Hold. It lacks the shadow prices of the branches in unpriced, which
// may have one only if they are full. The branches in unseen may have any.
func CheckOptimalInPart(regions []*grid.Region, d Dispatch, unpriced, unseen map[int]bool) error {
	return CheckPulledInPart(regions, d, unpriced, unseen, Pulls{})
}

// CheckPulledInPart is to CheckOptimalInPart what CheckPulled is to CheckOptimal.
func CheckPulledInPart(regions []*grid.Region, d Dispatch, unpriced, unseen map[int]bool, pulls Pulls) error {
	n := assemble(regions)
	flowMW, err := n.feasible(d)
	if err != nil {
		return err
	}
	missing := func(branch int) bool { return d.Shadow[branch] == 0 && (unpriced[branch] || unseen[branch]) }
	if err := errors.Join(n.shadowsFitFlows(d, flowMW, missing), n.bestResponses(d)); err != nil {
		return err
	}
	// The unknowns are the missing shadow prices, and a price for each island.
	var unknowns []span
	var effects [][]float64 // of each unknown, on each bus's price
	known := make([]float64, len(n.buses))
	for _, b := range n.branches {
		allowed := n.shadowSpan(b, flowMW[b.ID])
		switch {
		case unseen[b.ID]:
			unknowns = append(unknowns, span{math.Inf(-1), math.Inf(1)})
		case unpriced[b.ID] && allowed != span{}:
			unknowns = append(unknowns, allowed.negated()) // a shadow price lowers the price at the sending end
		case d.Shadow[b.ID] != 0:
			for i, share := range n.shares(b) {
				known[i] -= share * d.Shadow[b.ID]
			}
			continue
		default:
			continue
		}
		effects = append(effects, n.shares(b))
	}
	for _, b := range n.branches {
		if pull := pulls.shadow[b.ID] + d.Pulls[b.ID]; pull != 0 {
			for i, share := range n.shares(b) {
				known[i] -= share * pull
			}
		}
	}
	for id, f := range n.interfaces {
		for i, share := range n.interfaceShares(f) {
			known[i] -= share * d.InterfaceShadow[id]
		}
	}
	priced := map[int]bool{} // with nothing to dispatch, an island has no price
	for _, g := range n.gens {
		island := n.island[n.index[g.Bus]]
		if low, high := limits(g); low < high && !priced[island] {
			priced[island] = true
			effect := make([]float64, len(n.buses))
			for i := range effect {
				effect[i] = n.inIsland(i, island)
			}
			unknowns, effects = append(unknowns, span{math.Inf(-1), math.Inf(1)}), append(effects, effect)
		}
	}
	var conditions []condition
	for i, b := range n.buses {
		if lmp, listed := d.LMP[b.ID]; listed && priced[n.island[i]] {
			c := condition{span: around(lmp-known[i], TolerancePrice)}
			for _, effect := range effects {
				c.weights = append(c.weights, effect[i])
			}
			conditions = append(conditions, c)
		}
	}
	if _, found := satisfy(unknowns, conditions); !found {
		return errors.New("no shadow prices on the remaining branches explain the prices that are listed")
	}
	return nil
}
