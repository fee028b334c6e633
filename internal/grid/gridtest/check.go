// Package gridtest judges dispatches in tests, and makes small, awkward grids
// to try them on. It shares no mathematics with the optimiser, not even a
// linear solver, so that one mistake cannot pass both.
package gridtest

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/grid"
)

// A right answer keeps every limit within ToleranceMW. The tolerance on prices
// applies at both ends of a comparison, so it is half the promised cent.
const (
	ToleranceMW    = 0.01
	TolerancePrice = 0.005
)

// A Dispatch is an answer to be checked. A missing output or shadow price is 0.
type Dispatch struct {
	MW     map[int]float64 // by generator
	LMP    map[int]float64 // by bus
	Shadow map[int]float64 // by branch; positive if the limit binds from→to
}

// NewDispatch returns an empty dispatch to fill in.
func NewDispatch() Dispatch {
	return Dispatch{map[int]float64{}, map[int]float64{}, map[int]float64{}}
}

// Hold returns r as it counts while absent: with every generator fixed at its
// output in mw. Pass r as of the last dispatch that covered it, and check the
// result along with the other regions' fresh data.
func Hold(r *grid.Region, mw map[int]float64) *grid.Region {
	held := r.Clone()
	for i, g := range held.Gens {
		held.Gens[i].MinMW, held.Gens[i].MaxMW = mw[g.ID], mw[g.ID]
	}
	return held
}

// Cost returns what the outputs cost, in $/h.
func Cost(regions []*grid.Region, mw map[int]float64) float64 {
	cost := 0.0
	for _, r := range regions {
		for _, g := range r.Gens {
			if p := mw[g.ID]; g.InService {
				cost += (g.C2*p+g.C1)*p + g.C0
			}
		}
	}
	return cost
}

// CheckFeasible checks generators' limits, each island's balance, and every
// line's limit under a full power flow.
func CheckFeasible(regions []*grid.Region, mw map[int]float64) error {
	_, err := assemble(regions).feasible(mw)
	return err
}

// CheckOptimal checks the Karush-Kuhn-Tucker conditions. The problem is convex,
// so they prove that d is least-cost and that its prices are valid duals.
func CheckOptimal(regions []*grid.Region, d Dispatch) error {
	n := assemble(regions)
	flowMW, err := n.feasible(d.MW)
	if err != nil {
		return err
	}
	if err := n.pricesFollowShadows(d); err != nil {
		return err
	}
	if err := n.onlyFullLinesPriced(d, flowMW); err != nil {
		return err
	}
	return n.bestResponses(d)
}

// exceeds is true for NaN too, so that NaN fails every check.
func exceeds(v, bound float64) bool { return !(v <= bound) }

func limits(g grid.Gen) (minMW, maxMW float64) {
	if !g.InService {
		return 0, 0
	}
	return g.MinMW, g.MaxMW
}

func (n *network) feasible(mw map[int]float64) (flowMW map[int]float64, _ error) {
	for _, g := range n.gens {
		if low, high := limits(g); exceeds(max(low-mw[g.ID], mw[g.ID]-high), ToleranceMW) {
			return nil, fmt.Errorf("generator %d produces %g MW, outside its limits of %g and %g", g.ID, mw[g.ID], low, high)
		}
	}
	flowMW, surplusMW := n.flows(mw)
	for i, b := range n.buses {
		if exceeds(math.Abs(surplusMW[i]), ToleranceMW) {
			return nil, fmt.Errorf("the island of bus %d is out of balance by %g MW", b.ID, surplusMW[i])
		}
	}
	for _, b := range n.branches {
		if b.LimitMW > 0 && exceeds(math.Abs(flowMW[b.ID])-b.LimitMW, ToleranceMW) {
			return nil, fmt.Errorf("branch %d carries %g MW, over its limit of %g", b.ID, flowMW[b.ID], b.LimitMW)
		}
	}
	return flowMW, nil
}

// pricesFollowShadows checks that, within an island, prices differ only by
// what one more MW at each bus would do to the priced lines.
func (n *network) pricesFollowShadows(d Dispatch) error {
	push := make([]float64, len(n.buses))
	for _, b := range n.branches {
		push[n.index[b.From]] -= b.MWPerRad * d.Shadow[b.ID]
		push[n.index[b.To]] += b.MWPerRad * d.Shadow[b.ID]
	}
	congestion, _ := n.solve(push)
	priced := map[int]bool{} // with nothing to dispatch, an island has no price
	for _, g := range n.gens {
		if low, high := limits(g); low < high {
			priced[n.island[n.index[g.Bus]]] = true
		}
	}
	for i, b := range n.buses {
		lmp, listed := d.LMP[b.ID]
		want := d.LMP[n.buses[n.island[i]].ID] + congestion[i]
		if priced[n.island[i]] && (!listed || exceeds(math.Abs(lmp-want), TolerancePrice)) {
			return fmt.Errorf("bus %d has the price %g, but the shadow prices make it %g", b.ID, lmp, want)
		}
	}
	return nil
}

func (n *network) onlyFullLinesPriced(d Dispatch, flowMW map[int]float64) error {
	for _, b := range n.branches {
		shadow := d.Shadow[b.ID]
		full := b.LimitMW > 0 && math.Copysign(1, shadow)*flowMW[b.ID] >= b.LimitMW-ToleranceMW
		if !full && exceeds(math.Abs(shadow), TolerancePrice) {
			return fmt.Errorf("branch %d has the shadow price %g, but carries %g MW of %g", b.ID, shadow, flowMW[b.ID], b.LimitMW)
		}
	}
	for id, shadow := range d.Shadow {
		if _, inService := flowMW[id]; !inService && shadow != 0 {
			return fmt.Errorf("branch %d has a shadow price, but is not in service", id)
		}
	}
	return nil
}

func (n *network) bestResponses(d Dispatch) error {
	for _, g := range n.gens {
		p, lmp := d.MW[g.ID], d.LMP[g.Bus]
		low, high := limits(g)
		wantsMore := p < high-ToleranceMW && exceeds(lmp-g.C1-2*g.C2*(p+ToleranceMW), TolerancePrice)
		wantsLess := p > low+ToleranceMW && exceeds(g.C1+2*g.C2*(p-ToleranceMW)-lmp, TolerancePrice)
		if wantsMore || wantsLess {
			return fmt.Errorf("generator %d produces %g MW at a marginal cost of %g, which is no best response to the price %g",
				g.ID, p, g.C1+2*g.C2*p, lmp)
		}
	}
	return nil
}
