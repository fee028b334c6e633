package check

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// These are the checks of losses: see model/losses.go. A piece's own tally is held to its region's data before the region
// signs it, and the rest to its neighbours' boundary values before it seals.

// meanRoom is how many times a price's tolerance is allowed on a mean of prices, and so on the price of energy. That moves
// a bus's price only by its loss part's share.
const meanRoom = 10

// checkWeights sees that a region's pieces were told its own weights, or none if it is absent.
func checkWeights(b *model.Boundary, tangents []model.Tangent) error {
	if b.Losses == nil {
		return nil
	}
	rest := slices.Clone(b.Losses.Pieces)
	for _, t := range tangents {
		if b.Losses.At(t.Bus).Own.WeightMW != t.WholeMW(b.Losses.Open) {
			return fmt.Errorf("bus %d does not take its share of the losses", b.Buses[t.Bus])
		}
		rest[b.Losses.PieceOf[t.Bus]].Own = model.LossTally{}
	}
	if slices.ContainsFunc(rest, func(p model.PieceLosses) bool { return p.Own != model.LossTally{} }) {
		return errors.New("a piece that is absent, or has no points, is counted in the losses")
	}
	return nil
}

// A lossRoom has the tolerances of a piece's own tally.
type lossRoom struct {
	price, magnification float64
	k                    ToleranceFactor
}

// exactOwnLosses holds each piece's own tally to the region's flows and prices.
func exactOwnLosses(n *interior.Network, told *model.Losses, flowsMW, prices []float64, room lossRoom) error {
	x := n.Losses()
	if x == nil {
		return nil
	}
	sumsMW, sizesMW := x.LinesMW(func(l int) float64 { return flowsMW[l] })
	meanPrices, meanParts := x.Means(prices, told), x.MeanParts(told)
	for i, t := range x.Tangents().Pieces {
		own := told.At(t.Bus).Own
		if !dense.Within(room.k*exactToleranceMW(summingRoom*room.magnification*sizesMW[i]), own.MW+t.WholeMW(told.OpenTies())-sumsMW[i]) {
			return fmt.Errorf("its flows at bus %d do not lose what its island was told", n.Equivalent.Buses[t.Bus])
		}
		if !dense.Within(room.k*meanRoom*room.price, own.Price-meanPrices[i], own.Part-meanParts[i]) {
			return fmt.Errorf("its prices at bus %d do not have the mean that its island was told", n.Equivalent.Buses[t.Bus])
		}
	}
	return nil
}

// takeBackOwnLosses is exactOwnLosses for what a take-back adds to the angles and the prices.
func takeBackOwnLosses(n *interior.Network, told *model.Losses, angles sparse.Vector, prices []float64, k ToleranceFactor) error {
	x := n.Losses()
	sumsMW, _ := x.LinesMW(func(l int) float64 { return n.DrivenMW(l, angles) })
	for i, mean := range x.Means(prices, told) {
		own := told.At(x.Tangents().Pieces[i].Bus).Own
		if !dense.Within(k*exactMW, own.BackMW-sumsMW[i]) || !dense.Within(k*exactPrice, own.BackPrice-mean) {
			return errors.New("the take-back misstates what it adds to the region's losses, or to its mean price")
		}
	}
	return nil
}

// A closedTie is one of a region's, with the boundary values at its far end.
type closedTie struct {
	index, bus, farBus int
	far                *model.Boundary
	outward            float64 // 1 if the region has its From end, or else -1
	slope              float64 // of its two ends together
}

// closedTies lists those of a region in a pool with losses. It leaves out any on which the two ends disagree, since Border rejects that.
func closedTies(b *model.Boundary, neighbours map[int]*model.Boundary) (ties []closedTie) {
	if b.Losses == nil {
		return nil
	}
	ties = make([]closedTie, 0, len(b.Ties))
	for i := range b.Ties {
		if tie, far, farBus, err := b.AcrossTie(i, neighbours); err == nil && tie.InService {
			bus, isFrom := model.OwnEnd(b.Buses, &b.Ties[i])
			j, _ := model.FindTie(far.Ties, tie.ID)
			t := closedTie{i, bus, farBus, far, -1, b.TieSlope(i, bus) + far.TieSlope(j, farBus)}
			if isFrom {
				t.outward = 1
			}
			ties = append(ties, t)
		}
	}
	return ties
}

// unplacedTies lists those that have no place in an island. Border sees that they are just the open ones.
func unplacedTies(b *model.Boundary) (open model.OpenTies) {
	for i := range b.Ties {
		if b.Islands.At(i) == (model.IslandTie{}) {
			open = append(open, i)
		}
	}
	return open
}

// addLosses adds the pull of a region's tangents and its ties', at some price of each island's.
func (t *tally) addLosses(b *model.Boundary, ties []closedTie, price func(model.IslandLosses) float64) {
	for _, tangent := range b.Ratings.Tangents.Pieces {
		if p := b.Losses.At(tangent.Bus); p.Share() > 0 {
			t.addLine(tangent.AllTerms(), price(p.IslandLosses))
		}
	}
	for _, tie := range ties {
		pull := sparse.ExactProduct(tie.outward*price(b.Losses.At(tie.bus).IslandLosses), tie.slope*b.Ties[tie.index].MWPerRad)
		t.Pull.Set(tie.bus, t.Pull.At(tie.bus).Minus(pull))
	}
}

func energyPrice(x model.IslandLosses) float64     { return x.Price }
func backEnergyPrice(x model.IslandLosses) float64 { return x.BackPrice }

// exactLosses checks a region's share of its islands' sums, and the equations of each island whose root it holds.
// The boundary values must have passed Border and Islands.
func exactLosses(b *model.Boundary, e *model.Equivalent, neighbours map[int]*model.Boundary, k ToleranceFactor) error {
	for _, t := range b.Ties {
		if far := neighbours[t.Neighbour]; far != nil && far.Losses.PriceCap() != b.Losses.PriceCap() {
			return fmt.Errorf("regions %d and %d were told different caps on the price of losses", b.Region, far.Region)
		}
	}
	if b.Losses == nil {
		return nil
	}
	piece, nodes := NodesOf(b.Islands, e, nil)
	if !slices.Equal(b.Losses.PieceOf, piece) || len(b.Losses.Pieces) != len(nodes) {
		return errors.New("the losses are not told for the pieces of its equivalent")
	}
	if !slices.Equal(b.Losses.Open, unplacedTies(b)) {
		return errors.New("the losses count a tie that is open, or leave out one that is closed")
	}
	ties := closedTies(b, neighbours)
	sums, err := sumLosses(b, ties)
	if err != nil {
		return err
	}
	for i, p := range b.Losses.Pieces {
		err := checkPieceLosses(b, nodes[i], p, sums[i], k)
		if err == nil && nodes[i].parents == 0 {
			err = checkIslandLosses(p, b.Buses[nodes[i].bus], b.Losses.Cap, dense.Largest(b.Prices), k)
		}
		if err != nil {
			return fmt.Errorf("the losses at bus %d %w", b.Buses[nodes[i].bus], err)
		}
	}
	return checkLossParts(b, e, ties, k)
}

// A lossSum is a tally, with the sizes of its terms.
type lossSum struct {
	model.LossTally
	sizeMW, sizePrice float64
}

func (s *lossSum) add(t model.LossTally) {
	s.LossTally = s.Plus(t)
	s.sizeMW += t.WeightMW + math.Abs(t.MW)
	s.sizePrice += math.Abs(t.Price) + math.Abs(t.Part)
}

// sumLosses works out each piece's tally of all below it.
func sumLosses(b *model.Boundary, ties []closedTie) ([]lossSum, error) {
	sums := make([]lossSum, len(b.Losses.Pieces))
	for i, p := range b.Losses.Pieces {
		sums[i].add(p.Alone())
	}
	for _, t := range ties {
		tie, far, sum := &b.Ties[t.index], t.far.Losses.At(t.farBus), &sums[b.Losses.PieceOf[t.bus]]
		if far.IslandLosses != b.Losses.At(t.bus).IslandLosses {
			return nil, fmt.Errorf("the two ends of tie %d were told different things of their island's losses", tie.ID)
		}
		driven := func(own, far sparse.Vector) float64 {
			return t.outward * float64(tie.MWPerRad*own.At(t.bus).Minus(far.At(t.farBus)).Coarse)
		}
		slope := b.TieSlope(t.index, t.bus)
		sum.add(model.LossTally{MW: float64(slope * (driven(b.WideAngles(), t.far.WideAngles()) + tie.ShiftMW))})
		if b.Back != nil {
			sum.add(model.LossTally{BackMW: float64(slope * driven(b.Back.WideAngles(), t.far.Back.WideAngles()))})
		}
		if placed := b.Islands.At(t.index); placed.Depth != 0 && placed.FromBelow != (t.outward > 0) {
			sum.add(far.Below)
		}
	}
	return sums, nil
}

// checkPieceLosses checks one piece's addition. Its error completes the sentence "the losses at bus N ...".
func checkPieceLosses(b *model.Boundary, n node, p model.PieceLosses, sum lossSum, k ToleranceFactor) error {
	const summedPrice = 1e-12
	told := p.Below
	switch {
	case !dense.Within(k*summedShare*summingRoom*sum.WeightMW, told.WeightMW-sum.WeightMW),
		!dense.Within(k*(SummedMW+summedShare*sum.sizeMW), told.MW-sum.MW, told.BackMW-sum.BackMW),
		!dense.Within(k*(summedPrice+summedShare*sum.sizePrice), told.Price-sum.Price, told.BackPrice-sum.BackPrice, told.Part-sum.Part):
		return errors.New("do not add up to what its island was told")
	case b.Back == nil && !dense.Within(0, p.BackMW, p.BackPrice, p.Own.BackMW, p.Own.BackPrice):
		return errors.New("are taken back, though nothing else is")
	case p.WeightMW > 0 && model.ShareAt(b.Curtail, n.bus) != 0:
		return errors.New("could give way, and yet a held exchange does")
	}
	return nil
}

// checkIslandLosses checks the equations of an island, at the piece of its root. Its error is as for checkPieceLosses.
// highest is the largest price at that boundary. A capacitor can make prices vast, and their mean then has the rounding of those.
func checkIslandLosses(p model.PieceLosses, root int, priceCap, highest float64, k ToleranceFactor) error {
	const sameWeight = 1e-11
	whole := p.Below
	if p.WeightMW == 0 {
		if whole.WeightMW > model.LeastLossMW*(1+sameWeight) {
			return errors.New("are left out")
		}
		return nil
	}
	if p.Bus != root || !dense.Within(k*sameWeight*p.WeightMW, whole.WeightMW-p.WeightMW) {
		return errors.New("are not shared by the weights of the whole island")
	}
	bid, tolerance := model.LossBid(), k*meanRoom*max(exactTolerancePrice(math.Abs(p.Price)), lastDigits*highest)
	if bid.Regret(p.Price-whole.Price, p.MW) > tolerance || !dense.Within(tolerance, p.BackPrice-whole.BackPrice-bid.Rise*p.BackMW, whole.Part) {
		return errors.New("do not have the mean of their buses' prices")
	}
	// Only a price at the cap lets the sum pass the losses, and only one at minus the cap lets it fall short.
	lowMW, highMW := 0.0, 0.0
	if p.Price == priceCap {
		highMW = math.Inf(1)
	} else if p.Price == -priceCap {
		lowMW = math.Inf(-1)
	}
	gapMW, toleranceMW := whole.MW-p.MW, k*exactToleranceMW(summingRoom*(p.WeightMW+math.Abs(p.MW)))
	afterMW := gapMW + whole.BackMW - p.BackMW
	if mw := max(model.BreachMW(gapMW, lowMW, highMW, 0), model.BreachMW(afterMW, lowMW, highMW, 0)); mw > toleranceMW {
		return fmt.Errorf("are %.3g MW from the sum of their tangents", mw)
	}
	if spare := priceCap - math.Abs(p.Price+p.BackPrice); spare < -model.LastDecimal || spare > model.LastDecimal && math.Abs(afterMW) > toleranceMW {
		return errors.New("are priced beyond their cap by the take-back, or give way under it")
	}
	return nil
}

// checkLossParts is the check of Prices at the boundary, for the loss parts alone.
func checkLossParts(b *model.Boundary, e *model.Equivalent, ties []closedTie, k ToleranceFactor) error {
	parts := b.Losses.WideParts()
	t := &tally{Pull: sparse.NewVector(make([]float64, len(b.Buses)), e.Stiff()), stiffness: model.StiffnessOf(e.Links, len(b.Buses))}
	t.Pull.Drain(e.Links, parts)
	t.addLosses(b, ties, func(model.IslandLosses) float64 { return 1 })
	for _, tie := range ties {
		weight := b.Ties[tie.index].MWPerRad
		t.Pull.Set(tie.bus, t.Pull.At(tie.bus).Minus(parts.At(tie.bus).Minus(tie.far.Losses.WideParts().At(tie.farBus)).Times(weight)))
		t.stiffness[tie.bus] += model.RoundedWeight(weight)
	}
	for bus, id := range b.Buses {
		p := b.Losses.At(bus)
		if p.WeightMW == 0 && parts.At(bus) != (sparse.Wide{}) {
			return fmt.Errorf("the price at bus %d has a loss part, though its island has no losses", id)
		}
		if p.Bus != id && !dense.Within(k*exactPrice/model.OrdinaryPrice*(t.stiffness[bus]+100), t.Pull.Coarse[bus]) {
			return fmt.Errorf("the loss part of the price at bus %d does not follow from its neighbours'", id)
		}
	}
	return nil
}
