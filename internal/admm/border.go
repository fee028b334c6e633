package admm

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/sparse"
)

// checkBorder checks the ties, and that both power and prices balance at each
// boundary bus. surplusMW and pull come from inside the region, and are used up.
func (k leeway) checkBorder(b *Boundary, links []sparse.Edge, surplusMW []float64, pull sparse.Vector, allowedMW float64, neighbours map[int]*Boundary) error {
	plain(surplusMW).Drain(links, b.angles())
	pull.Drain(links, b.prices())
	stiffness, dear := stiffnessOf(links, len(b.Buses)), max(dearness(b.Prices), dearness(b.TieShadows))
	for _, l := range b.Binding {
		dear = max(dear, math.Abs(l.Shadow)/ordinaryPrice)
	}
	for i := range b.Ties {
		tie, far, farBus, err := b.acrossTie(i, neighbours)
		if err != nil {
			return err
		}
		if !tie.InService {
			continue
		}
		bus, isFrom := ownEnd(b.Buses, &b.Ties[i])
		outward := -1.0
		if isFrom {
			outward = 1
		}
		exportMW := tie.MWPerRad*b.angles().At(bus).Minus(far.angles().At(farBus)).Coarse + outward*tie.ShiftMW
		bound := boundMW(tie.LimitMW, b.SlackMW)
		if err := k.checkLimit(tie.ID, outward*exportMW, -bound, bound, b.TieShadows[i]); err != nil {
			return err
		}
		surplusMW[bus] -= exportMW
		gap := b.prices().At(bus).Minus(far.prices().At(farBus)).Plus(sparse.Wide{Coarse: outward * b.TieShadows[i]})
		pull.Set(bus, pull.At(bus).Minus(gap.Times(tie.MWPerRad)))
		stiffness[bus] += roundedWeight(tie.MWPerRad)
	}
	mismatchMW := 0.0
	for bus, id := range b.Buses {
		mismatchMW += math.Abs(surplusMW[bus])
		// An island's root, whose angle is zero, gathers the rounding of all its
		// other buses, and the island's slack. Its equations follow from theirs.
		tolerance := float64(k) * signedStrain * dear * (stiffness[bus] + 100)
		if b.Angles[bus] == 0 {
			tolerance *= 1e4
			allowedMW += max(idleIslandMW, islandShare*b.SlackMW)
		}
		if !within(tolerance, pull.Coarse[bus]) {
			return fmt.Errorf("the price at bus %d does not follow from its neighbours' and the shadow prices", id)
		}
	}
	if !within(allowedMW, mismatchMW) {
		return fmt.Errorf("the region's boundary buses are out of balance by %.3g MW", mismatchMW)
	}
	return nil
}

// acrossTie returns b's i-th tie as both ends have it, and its far end.
func (b *Boundary) acrossTie(i int, neighbours map[int]*Boundary) (tie grid.Branch, far *Boundary, farBus int, err error) {
	own, shadow := &b.Ties[i], 0.0
	if far = neighbours[own.Neighbour]; far != nil {
		if err := far.Validate(); err != nil {
			return tie, nil, 0, fmt.Errorf("region %d: %w", own.Neighbour, err)
		}
		if j, ok := findTie(far.Ties, own.ID); ok {
			tie, err = joinTie(b.Region, own, far.Region, &far.Ties[j])
			farBus, _ = ownEnd(far.Buses, &far.Ties[j])
			shadow = far.TieShadows[j]
		}
	}
	if err == nil && (shadow != b.TieShadows[i] || shadow != 0 && !tie.InService || far != nil && far.SlackMW != b.SlackMW) {
		err = fmt.Errorf("tie %d is priced though open, or its two ends were told different things", own.ID)
	}
	return tie, far, farBus, err
}
