package referee

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// checkCutsNeeded sees that the pool could not have done with a little less of a region's cuts, for less than those cost.
// The regions have the cuts in their loads.
func (f *facts) checkCutsNeeded(roster *pool.Roster, regions []*grid.Region, p *dispatch.Part, d gridtest.Dispatch) error {
	const share = 0.8 // the rest allows for losses
	cutMW, largestMW := map[int]float64{}, 0.0
	for _, v := range p.Curtailed {
		cutMW[v.Bus], largestMW = v.MW, max(largestMW, math.Abs(v.MW))
	}
	if largestMW <= gridtest.ToleranceMW {
		return nil
	}
	r := regions[slices.IndexFunc(regions, func(r *grid.Region) bool { return r.ID == p.Region })]
	perH := f.leastCostOfCuts(roster, r, p)
	for _, rate := range []struct{ cost, saving float64 }{{share, 1 - share}, {share / 2, share / 2}} {
		part := min(worthOfRoom(d)/(rate.saving*perH), 1) // to spare so much at that rate would save more than the room is worth
		if d.CanSpare(regions, roster.Settings.Market.Contingencies, cutMW, part, rate.cost*perH) {
			return fmt.Errorf("region %d is cut by %v, though less would do", p.Region, p.Curtailed)
		}
	}
	return nil
}

// worthOfRoom is, in $/h, what cuts may cost so as to leave 1 kW under every limit.
func worthOfRoom(d gridtest.Dispatch) (perH float64) {
	const roomMW = 1e-3
	for _, shadows := range []map[int]float64{d.Shadow, d.InterfaceShadow} {
		for _, id := range slices.Sorted(maps.Keys(shadows)) {
			perH += roomMW * math.Abs(shadows[id])
		}
	}
	return perH
}

// leastCostOfCuts prices them as docs/model.md does. A part does not say whether a bus's units gave way or its load, so the cheaper counts.
func (f *facts) leastCostOfCuts(roster *pool.Roster, r *grid.Region, p *dispatch.Part) (perH float64) {
	m, usual := roster.Settings.Market, grid.DefaultMarket()
	unitPrice := 100.0
	for _, price := range []float64{m.ShortagePrice, m.SurplusPrice, m.LinePriceCap, m.ContingencyPriceCap} {
		unitPrice = min(unitPrice, cmp.Or(price/10, unitPrice))
	}
	takenMW, hasUnit := map[int]float64{}, map[int]bool{}
	for _, b := range r.Buses {
		takenMW[b.ID] = b.LoadMW + b.ShuntMW
	}
	if e := roster.Enrolled(p.Region); e != nil && p.Covered == 0 {
		for _, g := range f.Enrolled(e).Gens {
			hasUnit[g.Bus] = true
		}
	} else {
		for _, g := range r.Gens {
			takenMW[r.RealBus(&g)] -= g.MaxMW
		}
	}
	for _, v := range p.Curtailed {
		loadMW, price := takenMW[v.Bus]+v.MW, cmp.Or(m.ShortagePrice, usual.ShortagePrice)
		if loadMW < 0 {
			price = cmp.Or(m.SurplusPrice, usual.SurplusPrice)
		}
		price *= 0.9 / (1 + math.Pow(loadMW/2000, 2))
		if hasUnit[v.Bus] {
			price = min(price, unitPrice)
		}
		if p.Covered != 0 {
			price += 20 * (m.ShortagePrice + m.SurplusPrice + m.LinePriceCap + m.ContingencyPriceCap)
		}
		perH += price * math.Abs(v.MW)
	}
	return perH
}
