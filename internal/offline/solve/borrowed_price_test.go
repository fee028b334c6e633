package solve

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// Line 9 is inside region 1, and has an emergency rating of 100 MW. Replicas that all lie send 300 MW over it. They give region 1 the true
// overload at a shadow price too small to be listed. The rest of the cap is on two pairs that cancel, and that name region 4 as the line's
// owner. If region 4 is dishonest too, region 1 must decline that.
func TestAnotherRegionsPairsCannotPayForTheOverloadOfALine(t *testing.T) {
	const line, flowMW, rateMW, tiny = 9, 300, 100, 1e-12
	c, market := grid.Case{BaseMVA: 100}, grid.DefaultMarket()
	market.Contingencies.All = true
	regionOf := map[int]int{1: 1, 2: 2, 3: 3, 4: 4, 5: 1}
	for _, b := range []grid.Bus{{ID: 1}, {ID: 2, LoadMW: flowMW}, {ID: 3}, {ID: 4}, {ID: 5}} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: b, Area: regionOf[b.ID]})
	}
	c.Gens = []grid.Gen{{ID: 1, Bus: 2, InService: true, MaxMW: 500, C1: 90}, {ID: 2, Bus: 5, InService: true, MaxMW: 500, C1: 20}}
	for _, b := range [][4]int{{1, 1, 2, 0}, {2, 2, 3, 0}, {3, 3, 4, 0}, {4, 3, 4, 0}, {line, 5, 1, rateMW}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: b[0], From: b[1], To: b[2], InService: true, ReactancePU: 0.1, EmergencyMW: float64(b[3])})
	}
	regions := c.Split(regionOf)
	for i := range regions {
		regions[i] = regions[i].Under(market, nil)
	}
	pricedAt := func(shadow, overMW float64, p contingency.Pair) model.PricedSum {
		p.Line, p.RateMW = line, rateMW
		return model.PricedSum{Sum: model.SumOfPair(p, market.ContingencyPriceCap), Shadow: shadow, OverMW: overMW, Lister: p.Regions[0]}
	}
	alter := func(_ int, in []model.Input, u *model.Update) {
		own, accomplice, report := &u.Slices[0], &u.Slices[3], in[0].Report
		at := slices.IndexFunc(report.Monitored, func(l model.Limit) bool { return l.Branch == line })
		if at < 0 || own.Disclose {
			return
		}
		mw := report.At(model.Offered(nil, own.Prices, own.LineShadows), own.TakenMW, nil)[len(own.Prices)+at]
		if mw <= rateMW {
			return
		}
		borrowed := contingency.Pair{Name: contingency.Name{Outage: line}, Regions: [2]int{4, 1}, Factor: 1}
		for _, borrowed.Reverse = range []bool{false, true} {
			accomplice.Sums = append(accomplice.Sums, pricedAt(market.ContingencyPriceCap/2, mw-rateMW, borrowed))
		}
		own.Sums = append(slices.Clone(accomplice.Sums), pricedAt(tiny, mw-rateMW, contingency.Pair{Name: contingency.Name{Outage: 3}, Regions: [2]int{1, 3}}))
		own.LineShadows[at], own.Meters = tiny, []model.Meter{{Branch: line, FlowMW: mw}}
		accomplice.Meters = own.Meters
	}
	out := new(Pool).Interval(t.Context(), regions, Options{Method: bids, Alter: alter, lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		return s.SolveWith(in, nil)
	}})
	// The refusal is that of the lowest region that declines.
	if out.Refusal == nil || strings.HasPrefix(out.Refusal.Error(), "region 4:") {
		d := NewDispatch(1, "", market, out.Results)
		if d.Generators[1].MW > rateMW+1 {
			t.Errorf("regions 1 to 3 would seal %.0f MW on the line, and region 1 lists %v and %v; only this stands in the way: %v",
				d.Generators[1].MW, out.Results[0].Boundary.Listing().Sums, out.Results[0].Boundary.Overloads(), out.Refusal)
		}
	}
}
