package sim

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// Region 1 opens the line to its link's bus, and forces the link all the same.
// Whatever it bids there, its neighbour pays no more than at the shortage price.
func TestAnEndThatForcesItsLinkCannotNameItsPrice(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, c := range []struct{ bid, otherMaxMW, wantPerH float64 }{{0, 300, 755_250}, {1e6, 300, 755_250}, {1e6, 0, 0}} {
		s := bazaar(3, func(_ uint64, whole *grid.Case) {
			whole.Links = []grid.CaseLink{{ID: 1, From: 5, To: 3, InService: true, MaxMW: c.otherMaxMW}}
			whole.Gens[4] = grid.Gen{ID: 5, Bus: 5, InService: true, MinMW: -1, C1: c.bid}
			whole.Branches[4].InService = false
		})
		unforced := s.Data
		s.Intervals, s.Data = 1, func(interval uint64) []*grid.Region {
			regions := unforced(interval)
			regions[0].Links[0].MinMW, regions[0].Links[0].MaxMW = 300, 300
			return regions
		}
		if perH := play(t, s, allSaved).Intervals[1].Outcome.Parts[2].Exchanges.With(1).LinksPerH; math.Abs(perH-c.wantPerH) > 1 {
			t.Errorf("with %+v, region 3 pays $%.2f an hour", c, perH)
		}
	}
}
