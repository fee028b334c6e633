// Package gridtest judges dispatches in tests, and makes small, awkward grids
// to try them on. It shares no mathematics with the optimiser, not even a
// linear solver, so that one mistake cannot pass both.
package gridtest

import (
	"cmp"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// A right answer keeps every limit within ToleranceMW. The tolerance on prices
// applies at both ends of a comparison, so it is half the promised cent.
const (
	ToleranceMW    = 0.01
	TolerancePrice = 0.005
)

// A Dispatch is an answer to be checked. Whatever is missing, but for a price, is 0.
type Dispatch struct {
	MW                map[int]float64 // by generator
	LMP               map[int]float64 // by bus
	Shadow            map[int]float64 // by branch; positive if the limit binds from→to
	Shortage, Surplus map[int]float64 // in MW, by bus
	Overload          map[int]float64 // in MW, by branch
	// These are by interface. A shadow price is positive at the upper limit.
	InterfaceShadow, InterfaceOverload map[int]float64
	Pulls                              map[int]float64 // what losses add to each branch's shadow price
	// PriceDoubt is how much further than TolerancePrice a bus's price may be from what the shadow prices make it.
	PriceDoubt float64
}

// NewDispatch returns an empty dispatch to fill in.
func NewDispatch() Dispatch {
	type figures = map[int]float64
	return Dispatch{figures{}, figures{}, figures{}, figures{}, figures{}, figures{}, figures{}, figures{}, figures{}, 0}
}

// Hold is Dispatch.Hold for outputs with no shortage or surplus.
func Hold(r *grid.Region, mw map[int]float64) *grid.Region { return Dispatch{MW: mw}.Hold(r) }

// Cost returns what the outputs cost as offered, in $/h. It leaves out the penalty.
func Cost(regions []*grid.Region, mw map[int]float64) float64 {
	cost := 0.0
	for _, r := range regions {
		for _, g := range r.Gens {
			if g.InService && g.ID > 0 { // the others are held shortages and surpluses
				cost += areaUnderOffer(g, mw[g.ID]) + g.C0
			}
		}
	}
	return cost
}

// CheckFeasible is Dispatch.CheckFeasible for outputs with no violation.
func CheckFeasible(regions []*grid.Region, mw map[int]float64) error {
	return Dispatch{MW: mw}.CheckFeasible(regions)
}

// CheckFeasible checks the bounds of outputs, shortages and surpluses, and each
// island's balance. Under a full power flow, every branch must keep its limit or
// pass it by just the overload that is listed.
func (d Dispatch) CheckFeasible(regions []*grid.Region) error {
	_, err := assemble(regions).feasible(d)
	return err
}

// Flows returns each branch's flow under a full power flow, from its From end.
func (d Dispatch) Flows(regions []*grid.Region) map[int]float64 {
	flowMW, _ := assemble(regions).flows(d.injections())
	return flowMW
}

// CheckOptimal checks the Karush-Kuhn-Tucker conditions. The problem is convex,
// so they prove that d has the least cost plus penalty, and that its prices are valid duals.
func CheckOptimal(regions []*grid.Region, d Dispatch) error {
	n := assemble(regions)
	flowMW, err := n.feasible(d)
	if err != nil {
		return err
	}
	if err := n.pricesFollowShadows(d); err != nil {
		return err
	}
	if err := n.shadowsFitFlows(d, flowMW, func(int) bool { return false }); err != nil {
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

func (n *network) feasible(d Dispatch) (flowMW map[int]float64, _ error) {
	mw, allowed := d.injections(), map[int]bool{}
	for _, g := range n.gens {
		allowed[g.ID] = true
		if low, high := limits(g); exceeds(max(low-mw[g.ID], mw[g.ID]-high), ToleranceMW) {
			return nil, fmt.Errorf("%s produces %g MW, outside its limits of %g and %g", describe(g.ID), mw[g.ID], low, high)
		}
	}
	for id := range mw {
		if id < 0 && !allowed[id] && mw[id] != 0 {
			return nil, fmt.Errorf("%s is %g MW, where there may be none", describe(id), math.Abs(mw[id]))
		}
	}
	flowMW, surplusMW := n.flows(mw)
	for i, b := range n.buses {
		if exceeds(math.Abs(surplusMW[i]), ToleranceMW) {
			return nil, fmt.Errorf("the island of bus %d is out of balance by %g MW", b.ID, surplusMW[i])
		}
	}
	for id, overMW := range d.Overload {
		if overMW != 0 && (n.priceCap[id] == 0 || overMW < 0) {
			return nil, fmt.Errorf("branch %d has an overload of %g MW, where there may be none", id, overMW)
		}
	}
	for _, b := range n.branches {
		overMW := math.Abs(flowMW[b.ID]) - b.LimitMW
		switch listedMW := d.Overload[b.ID]; {
		case b.LimitMW > 0 && exceeds(overMW-listedMW, ToleranceMW):
			return nil, fmt.Errorf("branch %d carries %g MW, over its limit of %g and its overload of %g", b.ID, flowMW[b.ID], b.LimitMW, listedMW)
		case listedMW != 0 && exceeds(listedMW-overMW, ToleranceMW):
			return nil, fmt.Errorf("branch %d carries %g MW of %g, so its overload of %g is untrue", b.ID, flowMW[b.ID], b.LimitMW, listedMW)
		}
	}
	return flowMW, n.interfacesHold(d, flowMW)
}

// pricesFollowShadows checks that, within an island, prices differ only by
// what one more MW at each bus would do to the priced lines.
func (n *network) pricesFollowShadows(d Dispatch) error {
	congestion, _ := n.drive(make([]float64, len(n.buses)), func(b grid.Branch) float64 { return -d.Shadow[b.ID] - d.Pulls[b.ID] - n.interfacePull(d, b.ID) })
	priced := map[int]bool{} // with nothing to dispatch, an island has no price
	for _, g := range n.gens {
		if low, high := limits(g); low < high {
			priced[n.island[n.index[g.Bus]]] = true
		}
	}
	for i, b := range n.buses {
		lmp, listed := d.LMP[b.ID]
		want := d.LMP[n.buses[n.island[i]].ID] + congestion[i]
		if priced[n.island[i]] && (!listed || exceeds(math.Abs(lmp-want), TolerancePrice+d.PriceDoubt)) {
			return fmt.Errorf("bus %d has the price %g, but the shadow prices make it %g", b.ID, lmp, want)
		}
	}
	return nil
}

// shadowSpan returns the shadow prices that a flow allows: none unless the branch is
// full, at most its cap, and just its cap if it is overloaded.
func (n *network) shadowSpan(b grid.Branch, flowMW float64) span {
	overMW, s := math.Abs(flowMW)-b.LimitMW, span{0, cmp.Or(n.priceCap[b.ID], math.Inf(1))}
	switch {
	case b.LimitMW == 0 || overMW < -ToleranceMW:
		return span{}
	case overMW > ToleranceMW:
		s.low = s.high
	}
	if flowMW < 0 {
		return s.negated()
	}
	return s
}

// shadowsFitFlows checks the shadow price of every branch but those to skip.
func (n *network) shadowsFitFlows(d Dispatch, flowMW map[int]float64, skip func(branch int) bool) error {
	for _, b := range n.branches {
		shadow := d.Shadow[b.ID]
		if allowed := n.shadowSpan(b, flowMW[b.ID]); !skip(b.ID) && exceeds(allowed.beyond(shadow), TolerancePrice) {
			return fmt.Errorf("branch %d has the shadow price %g, but carries %g MW of %g, which allows %g to %g",
				b.ID, shadow, flowMW[b.ID], b.LimitMW, allowed.low, allowed.high)
		}
	}
	for id, shadow := range d.Shadow {
		if _, inService := flowMW[id]; !inService && shadow != 0 {
			return fmt.Errorf("branch %d has a shadow price, but is not in service", id)
		}
	}
	return n.interfaceShadowsFit(d, flowMW)
}

func (n *network) bestResponses(d Dispatch) error {
	mw := d.injections()
	for _, g := range n.gens {
		p, lmp := mw[g.ID], d.LMP[g.Bus]
		low, high := limits(g)
		wantsMore := p < high-ToleranceMW && exceeds(lmp-offerAt(g, p+ToleranceMW), TolerancePrice)
		wantsLess := p > low+ToleranceMW && exceeds(offerAt(g, p-ToleranceMW)-lmp, TolerancePrice)
		if wantsMore || wantsLess {
			return fmt.Errorf("%s produces %g MW at a marginal cost of %g, which is no best response to the price %g",
				describe(g.ID), p, offerAt(g, p), lmp)
		}
	}
	return nil
}
