package admm

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A tally holds, for each boundary bus, the power and the pull on its price that
// are not yet accounted for.
type tally struct {
	surplusMW []float64
	pull      sparse.Vector
	stiffness []float64 // the size of the weights behind each pull
	peak      float64   // the largest shadow price at the border, at least ordinaryPrice
	highest   float64   // the largest price there
	dearest   []float64 // and the largest in each bus's piece
}

// strainAllowed is a multiple of what a witness allows an update whose largest price is
// at this border. So a huge shadow price on one tie opens no gap for a lie at the others, nor
// a huge price in one piece of the region for a lie in another.
func (t *tally) strainAllowed(bus int) float64 {
	return signedStrain * priceError(max(t.peak, t.highest), max(t.peak, t.dearest[bus])) * (t.stiffness[bus] + 100)
}

// inside tallies all but the ties: the region's injections, which it uses up, its
// links and its priced lines.
func (b *Boundary) inside(e *Equivalent, injectionsMW []float64, priced []Limit) *tally {
	t := &tally{injectionsMW, sparse.NewVector(make([]float64, len(b.Buses)), e.stiff()),
		stiffnessOf(e.Links, len(b.Buses)), max(ordinaryPrice, largest(b.TieShadows)), largest(b.Prices), make([]float64, len(b.Buses))}
	piece, first := e.pieces()
	for bus, price := range b.Prices {
		t.dearest[first[piece[bus]]] = max(t.dearest[first[piece[bus]]], math.Abs(price))
	}
	for bus := range t.dearest {
		t.dearest[bus] = t.dearest[first[piece[bus]]]
	}
	for _, l := range priced {
		shadow := b.shadow(l.Branch)
		pullOn(t.pull, l.Terms, shadow)
		t.peak = max(t.peak, math.Abs(shadow))
		if t.pull.Fine == nil { // the terms bring their own rounding, however large a region makes them
			for _, term := range l.Terms {
				t.stiffness[term.Bus] += math.Abs(term.MWPerRad) / 100
			}
		}
	}
	plain(t.surplusMW).Drain(e.Links, b.angles())
	t.pull.Drain(e.Links, b.prices())
	return t
}

// checkBorder checks the ties, and that both power and prices balance at each
// boundary bus. It allows allowedMW of imbalance on top of its own tolerance.
func (b *Boundary) checkBorder(e *Equivalent, injectionsMW []float64, priced []Limit, allowedMW float64, k leeway, neighbours map[int]*Boundary) error {
	if err := b.checkCurtailShares(e); err != nil {
		return err
	}
	t := b.inside(e, injectionsMW, priced)
	surplusMW, pull, stiffness := t.surplusMW, t.pull, t.stiffness
	allowedMW += k * signedMismatchMW
	for i := range b.Ties {
		tie, far, farBus, err := b.acrossTie(i, neighbours)
		if err != nil {
			return err
		}
		if !tie.InService {
			continue
		}
		bus, isFrom := ownEnd(b.Buses, &b.Ties[i])
		if shareAt(b.Curtail, bus) != shareAt(far.Curtail, farBus) {
			return fmt.Errorf("held exchanges give way by different shares at the two ends of tie %d", tie.ID)
		}
		outward := -1.0
		if isFrom {
			outward = 1
		}
		exportMW := tie.MWPerRad*b.angles().At(bus).Minus(far.angles().At(farBus)).Coarse + outward*tie.ShiftMW
		toleranceMW := k * signedTieMW / breachWeight(exportMW, b.rating(tie.ID).Shadow, b.LineCap)
		if err := b.checkRating(tie.ID, outward*exportMW, tie.LimitMW, toleranceMW); err != nil {
			return err
		}
		surplusMW[bus] -= exportMW
		gap := b.prices().At(bus).Minus(far.prices().At(farBus)).Plus(sparse.Wide{Coarse: outward * b.TieShadows[i]})
		pull.Set(bus, pull.At(bus).Minus(gap.Times(tie.MWPerRad)))
		stiffness[bus] += roundedWeight(tie.MWPerRad)
	}
	mismatchMW := 0.0
	piece, nodes := b.Islands.nodesOf(e, nil)
	for bus, id := range b.Buses {
		mismatchMW += math.Abs(surplusMW[bus])
		// An island's root gathers the rounding of all its other buses, and the island's
		// slack. Its equations follow from theirs, and from checkIslands.
		tolerance := k * t.strainAllowed(bus)
		if n := &nodes[piece[bus]]; n.parents == 0 && n.bus == bus {
			tolerance *= 1e4
			allowedMW += islandSlackMW(b.SlackMW)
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

// validateAround checks b, and the boundary values across its ties.
func (b *Boundary) validateAround(neighbours map[int]*Boundary) error {
	if err := b.Validate(); err != nil {
		return err
	}
	seen := map[int]bool{}
	for _, tie := range b.Ties {
		if far := neighbours[tie.Neighbour]; far != nil && !seen[tie.Neighbour] {
			if err := far.Validate(); err != nil {
				return fmt.Errorf("region %d: %w", tie.Neighbour, err)
			}
			seen[tie.Neighbour] = true
		}
	}
	return nil
}

// acrossTie returns b's i-th tie as both ends have it, and its far end.
func (b *Boundary) acrossTie(i int, neighbours map[int]*Boundary) (tie grid.Branch, far *Boundary, farBus int, err error) {
	own, shadow, placed := &b.Ties[i], 0.0, IslandTie{}
	if far = neighbours[own.Neighbour]; far != nil {
		if j, ok := findTie(far.Ties, own.ID); ok {
			tie, err = joinTie(b.Region, new(b.RatedTie(i)), far.Region, new(far.RatedTie(j)))
			farBus, _ = ownEnd(far.Buses, &far.Ties[j])
			shadow, placed = far.TieShadows[j], far.Islands.at(j)
		}
	}
	if err == nil && (shadow != b.TieShadows[i] || shadow != 0 && !tie.InService || far != nil && (far.SlackMW != b.SlackMW || far.LineCap != b.LineCap)) {
		err = fmt.Errorf("tie %d is priced though open, or its two ends were told different things", own.ID)
	}
	if err == nil && (placed != b.Islands.at(i) || tie.InService == (placed == IslandTie{})) {
		err = fmt.Errorf("the two ends of tie %d do not agree on its place in an island", own.ID)
	}
	return tie, far, farBus, err
}
