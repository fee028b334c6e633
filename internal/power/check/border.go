package check

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A tally holds what is left over, at each boundary bus, of two conditions in docs/model.md.
// surplusMW is the residual of Balance. Pull, which is also called strain, is that of Prices: the
// sum over the bus's branches of ±MWPerRad × (lmp[From] - lmp[To] + shadow). Both vanish at the optimum.
type tally struct {
	surplusMW []float64
	Pull      sparse.Vector
	stiffness []float64 // the size of the weights behind each pull
	peak      float64   // the largest shadow price at the border, at least OrdinaryPrice
	highest   float64   // the largest price there
	dearest   []float64 // and the largest in each bus's piece
}

// StrainAllowed is a multiple of what a witness allows an update whose largest price is
// at this border. So a huge shadow price on one tie opens no gap for a lie at the others, nor
// a huge price in one piece of the region for a lie in another.
func (t *tally) StrainAllowed(bus int) float64 {
	return signedStrain * PriceError(max(t.peak, t.highest), max(t.peak, t.dearest[bus])) * (t.stiffness[bus] + 100)
}

// TallyInside tallies all but the ties: the region's injections, which it uses up, those of its HVDC links, its
// links and its priced lines.
func TallyInside(b *model.Boundary, e *model.Equivalent, injectionsMW []float64, priced []model.Limit) *tally {
	t := &tally{b.HVDC.AddMW(b.Buses, injectionsMW), sparse.NewVector(make([]float64, len(b.Buses)), e.Stiff()),
		model.StiffnessOf(e.Links, len(b.Buses)), max(model.OrdinaryPrice, dense.Largest(b.TieShadows)), dense.Largest(b.Prices), make([]float64, len(b.Buses))}
	piece, first := e.Pieces()
	for bus, price := range b.Prices {
		t.dearest[first[piece[bus]]] = max(t.dearest[first[piece[bus]]], math.Abs(price))
	}
	for bus := range t.dearest {
		t.dearest[bus] = t.dearest[first[piece[bus]]]
	}
	for _, l := range priced {
		t.addLine(l.Terms, b.Shadow(l.Branch))
	}
	sparse.Plain(t.surplusMW).Drain(e.Links, b.WideAngles())
	t.Pull.Drain(e.Links, b.WidePrices())
	return t
}

// addLine adds the pull of a line, or of a tangent, that has some terms.
func (t *tally) addLine(terms []model.Term, shadow float64) {
	model.PullOn(t.Pull, terms, shadow)
	t.peak = max(t.peak, math.Abs(shadow))
	if t.Pull.Fine == nil { // the terms bring their own rounding, however large a region makes them
		for _, term := range terms {
			t.stiffness[term.Bus] += math.Abs(term.MWPerRad) / 100
		}
	}
}

// A tieFlow is a closed tie as both its ends have it, with its flow from→to and the size of the terms behind that.
type tieFlow struct {
	grid.Branch
	flowMW, sizeMW float64
}

// addTies completes a tally, and has each closed tie checked.
func (t *tally) addTies(b *model.Boundary, neighbours map[int]*model.Boundary, check func(tieFlow) error) error {
	t.addLosses(b, closedTies(b, neighbours), energyPrice)
	for i := range b.Ties {
		tie, far, farBus, err := b.AcrossTie(i, neighbours)
		if err != nil {
			return err
		}
		if !tie.InService {
			continue
		}
		bus, isFrom := model.OwnEnd(b.Buses, &b.Ties[i])
		if model.ShareAt(b.Curtail, bus) != model.ShareAt(far.Curtail, farBus) {
			return fmt.Errorf("held exchanges give way by different shares at the two ends of tie %d", tie.ID)
		}
		outward := -1.0
		if isFrom {
			outward = 1
		}
		exportMW := float64(tie.MWPerRad*b.WideAngles().At(bus).Minus(far.WideAngles().At(farBus)).Coarse) + outward*tie.ShiftMW
		angle := roundedAngle(b.WideAngles(), b.Angles[bus]) + roundedAngle(far.WideAngles(), far.Angles[farBus])
		if err := check(tieFlow{tie, outward * exportMW, math.Abs(exportMW) + math.Abs(tie.ShiftMW) + math.Abs(tie.MWPerRad)*angle}); err != nil {
			return err
		}
		t.surplusMW[bus] -= exportMW
		gap := b.WidePrices().At(bus).Minus(far.WidePrices().At(farBus)).Plus(sparse.Wide{Coarse: outward * b.TieShadows[i]})
		t.Pull.Set(bus, t.Pull.At(bus).Minus(gap.Times(tie.MWPerRad)))
		t.stiffness[bus] += model.RoundedWeight(tie.MWPerRad)
	}
	return nil
}

// Border checks the ties, and that both power and prices balance at each
// boundary bus. It allows allowedMW of imbalance on top of its own tolerance.
func Border(b *model.Boundary, e *model.Equivalent, injectionsMW []float64, priced []model.Limit, allowedMW float64, k ToleranceFactor, neighbours map[int]*model.Boundary) error {
	if err := checkCurtailShares(b, e); err != nil {
		return err
	}
	t := TallyInside(b, e, injectionsMW, priced)
	if err := t.addTies(b, neighbours, func(tie tieFlow) error {
		return checkRating(b, tie.ID, tie.flowMW, tie.LimitMW, k*signedTieMW/model.BreachWeight(tie.flowMW, b.Rating(tie.ID).Shadow, b.LineCap))
	}); err != nil {
		return err
	}
	allowedMW += k * signedMismatchMW
	mismatchMW := 0.0
	piece, nodes := NodesOf(b.Islands, e, nil)
	for bus, id := range b.Buses {
		mismatchMW += math.Abs(t.surplusMW[bus])
		// An island's root gathers the rounding of all its other buses, and the island's
		// relaxation. Its equations follow from theirs, and from Islands.
		tolerance := k * t.StrainAllowed(bus)
		if n := &nodes[piece[bus]]; n.parents == 0 && n.bus == bus {
			tolerance *= 1e4
			allowedMW += model.IslandRelaxationMW(b.RelaxationMW)
		}
		if !dense.Within(tolerance, t.Pull.Coarse[bus]) {
			return fmt.Errorf("the price at bus %d does not follow from its neighbours' and the shadow prices", id)
		}
	}
	if !dense.Within(allowedMW, mismatchMW) {
		return fmt.Errorf("the region's boundary buses are out of balance by %.3g MW", mismatchMW)
	}
	return nil
}

// validateAround checks b, and the boundary values across its ties.
func validateAround(b *model.Boundary, neighbours map[int]*model.Boundary) error {
	if err := b.Validate(); err != nil {
		return err
	}
	near := map[int]bool{}
	for _, tie := range b.Ties {
		near[tie.Neighbour] = true
	}
	for _, l := range b.HVDC {
		near[l.Across(b.Region)] = true
	}
	for _, region := range slices.Sorted(maps.Keys(near)) {
		if far := neighbours[region]; far != nil {
			if err := far.ValidateBorder(); err != nil {
				return fmt.Errorf("region %d: %w", region, err)
			}
		}
	}
	return nil
}
