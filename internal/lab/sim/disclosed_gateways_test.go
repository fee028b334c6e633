package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
)

// Region 9 is a late founder, whose enrolled guess runs a dear unit behind a weak line. Only a central solve can cut that.
func TestACentralSolveTakesTheHoldersOfGateways(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, market := range marketsAroundAnOutside() {
		s := aroundAnOutside(market, in(0, 9, Cut(Both)))
		data := s.Data
		s.Data = func(interval uint64) []*grid.Region {
			regions := data(interval)
			r := regions[8]
			r.Buses = append(r.Buses, grid.Bus{ID: 20})
			r.Gens = append(r.Gens, grid.Gen{ID: 20, Bus: 20, InService: true, MaxMW: 200, C1: 900})
			r.Lines = append(r.Lines, grid.Branch{ID: 30, From: 20, To: 9, InService: true, MWPerRad: 1000, LimitMW: 5, EmergencyMW: 5})
			return regions
		}
		if r := play(t, s, covered(9, 0, 0), covered(3, 2, 3), covered(4, 2, 3)); r.Counts[string(machine.Disclosed)] == 0 {
			t.Error("there was no central solve")
		}
	}
}
