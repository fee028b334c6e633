package solve

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// Region 4 has the From ends of twin ties to region 3, which gives each an emergency rating of 100 MW. Replicas that all lie
// leave out every pair, and send 300 MW. If region 4 is dishonest too, some other region must decline that.
func TestTheFarEndOfATieAlsoHoldsItToItsEmergencyRating(t *testing.T) {
	c, market := grid.Case{BaseMVA: 100}, grid.Market{Contingencies: grid.Contingencies{All: true}}
	for _, b := range []grid.Bus{{ID: 1}, {ID: 2}, {ID: 3, LoadMW: 300}, {ID: 4}} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: b, Area: b.ID})
	}
	c.Gens = []grid.Gen{{ID: 1, Bus: 3, InService: true, MaxMW: 500, C1: 90}, {ID: 2, Bus: 4, InService: true, MaxMW: 500, C1: 20}}
	for i, b := range [][3]int{{1, 2, 0}, {2, 3, 0}, {4, 3, 100}, {4, 3, 100}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: b[0], To: b[1], InService: true, ReactancePU: 0.1, EmergencyMW: float64(b[2])})
	}
	regions := c.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 4})
	for i := range regions {
		regions[i] = regions[i].Under(market, nil)
	}
	out := new(Pool).Interval(t.Context(), regions, Options{Method: bids, lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		return s.SolveWith(in, nil)
	}})
	// The refusal is that of the lowest region that declines.
	if out.Refusal == nil || strings.HasPrefix(out.Refusal.Error(), "region 4:") {
		t.Errorf("regions 1 to 3 would seal it: %v", out.Refusal)
	}
}
