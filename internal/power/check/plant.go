package check

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// These are the checks of Best response for a generator that offers reserve. They take only the prices that it is paid.

// checkPlants is checkResponse for each plant's published output and awards together.
func checkPlants(units []interior.Unit, amounts map[interior.Source]float64, prices []float64, b *model.Boundary, tolerance float64) error {
	plants := interior.PlantsOf(units)
	if len(plants) == 0 {
		return nil
	}
	paid, outputsMW := b.EntryPrices().Paid(), make([]float64, len(units))
	gain := func(i int, direction float64) float64 {
		u := &units[i]
		if next := outputsMW[i] + direction*model.LastDecimal; next != u.Clip(next) {
			return math.Inf(-1)
		}
		return direction*(u.Worth(prices, paid)-u.Offer(outputsMW[i])) - tolerance - u.Rise*model.LastDecimal
	}
	for _, p := range plants {
		reachedMW := map[interior.Source]float64{}
		for _, i := range p.Units {
			outputsMW[i] = units[i].Clip(amounts[units[i].Source])
			reachedMW[units[i].Source] += outputsMW[i] + units[i].OffsetMW
		}
		for _, i := range p.Units {
			if source := units[i].Source; !dense.Within(model.LastDecimal, amounts[source]-reachedMW[source]) {
				return fmt.Errorf("%v is outside its limits", source)
			}
		}
		if err := checkPlant(p, units, outputsMW, model.LastDecimal, gain); err != nil {
			return err
		}
	}
	return nil
}

// checkPlant sees that a plant keeps to its rooms, and would gain nothing by moving. gain must allow for its own tolerance.
func checkPlant(p *interior.Plant, units []interior.Unit, outputsMW []float64, toleranceMW float64, gain func(int, float64) float64) error {
	gen := units[p.Pieces[0]].Source
	if p.OverMW(outputsMW) > toleranceMW {
		return fmt.Errorf("%v has no room for its awards", gen)
	}
	if p.Regret(outputsMW, toleranceMW, gain) > 0 {
		return fmt.Errorf("the output and the awards of %v are not its best response to their prices", gen)
	}
	return nil
}

// roomToleranceMW is how closely the exact checks hold a plant's rooms.
func roomToleranceMW(p *interior.Plant, outputsMW []float64) float64 {
	sizeMW := 0.0
	for _, i := range p.Units {
		sizeMW += math.Abs(outputsMW[i])
	}
	return exactToleranceMW(sizeMW)
}

// exactPlants is exactResponse for the plants. It also sees that the region's tallies have its awards.
// tolerancePrice is that of a bus's price.
func exactPlants(units []interior.Unit, s Setting, tolerancePrice func(bus int) float64, k ToleranceFactor) error {
	paid := s.Slice.EntryPrices().Paid()
	gain := func(i int, direction float64) float64 {
		u, mw := &units[i], s.OutputMW[i]
		if !u.Movable() {
			return math.Inf(-1)
		}
		return u.Gain(mw, direction, u.Worth(s.Prices, paid)) - responseTolerance(u, mw, tolerancePrice(u.BusIndex), k)
	}
	for _, p := range interior.PlantsOf(units) {
		if err := checkPlant(p, units, s.OutputMW, k*roomToleranceMW(p, s.OutputMW), gain); err != nil {
			return err
		}
	}
	return statesAwards(s.Slice.Tallies, units, s.OutputMW, func(c model.Cover) float64 { return c.MW }, k)
}

// statesAwards sees that some figure of each of a region's own covers is the sum of some figures by unit.
func statesAwards(list model.Tallies, units []interior.Unit, byUnitMW []float64, stated func(model.Cover) float64, k ToleranceFactor) error {
	if len(list) == 0 {
		return nil
	}
	sumsMW := interior.EntryMoves(units, byUnitMW)
	for _, t := range list {
		if mw := sumsMW[model.RequirementEntry(t.Requirement)]; !dense.Within(k*exactToleranceMW(math.Abs(mw)), stated(t.Own)-mw) {
			return fmt.Errorf("its awards are not those that were counted for %v", t.Requirement)
		}
	}
	return nil
}

// takeBackPlants is the part of TakeBackInside that the plants need. prices are what the take-back adds to the buses', and
// size is that of the terms behind those.
func takeBackPlants(units []interior.Unit, s Setting, prices []float64, size float64, k ToleranceFactor) error {
	before, back := s.Slice.EntryPrices(), s.Slice.BackEntryPrices()
	for name, price := range back {
		if name.Kind == model.RoomSum { // nothing pins its price, so that may widen the tolerance only by watts
			price = min(math.Abs(price), 1)
		}
		size = max(size, math.Abs(price))
	}
	paid, backPaid, movedMW := before.Paid(), back.Paid(), interior.EntryMoves(units, s.BackMW)
	afterMW := dense.Copy(s.OutputMW)
	dense.AddScaled(afterMW, 1, s.BackMW)

	// A unit that was marginal keeps its price even if it ends at a limit, so the moves that count are those that were open before.
	gain := func(i int, direction float64) float64 {
		u := &units[i]
		price := u.Worth(s.Prices, paid) + u.Worth(prices, backPaid) - u.Rise*s.BackMW[i]
		return u.Gain(s.OutputMW[i], direction, price) - 2*k*model.BackPrice
	}
	for _, p := range interior.PlantsOf(units) {
		gen, toleranceMW := units[p.Pieces[0]].Source, k*roomToleranceMW(p, s.OutputMW)
		if p.OverMW(afterMW) > toleranceMW || p.Regret(s.OutputMW, toleranceMW, gain) > 0 {
			return fmt.Errorf("after the take-back, %v has no room for its awards, or does not run as its prices ask", gen)
		}
		for _, r := range p.Rooms { // or else a room's price could move the plant among equal offers
			full := dense.Within(toleranceMW, p.UsedMW(&r, s.OutputMW)-r.HighMW, movedMW[r.EntryName])
			if before[r.EntryName] != 0 && !full {
				return fmt.Errorf("a room of %v has a price, but is not full throughout the take-back", gen)
			}
		}
		for _, i := range p.Units {
			u := &units[i]
			if u.Movable() && !(new(u.Bid(s.OutputMW[i])).BackExcess(0, s.BackMW[i], u.Worth(prices, back), size, s.Slice.Back.Untilted) <= k*ProvenExcess) {
				return fmt.Errorf("the take-back does not move %v as its price asks", u.Source)
			}
		}
	}
	return statesAwards(s.Slice.Tallies, units, s.BackMW, func(c model.Cover) float64 { return c.BackMW }, k)
}
