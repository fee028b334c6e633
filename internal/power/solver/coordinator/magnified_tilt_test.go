package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// The unit at bus 1 must fill its line, so its bus can take no negative losses. A free link holds the losses at 0,
// so energy is worth nothing, and the price at bus 1 offsets the other buses' $20 in their mean.
func pinnedLosses() []*grid.Region {
	data := sketch{regions: []int{1, 1, 2, 2, 3}, loadsMW: []float64{0, 0, 110, 110, 50},
		gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 20}},
		branches: []grid.CaseBranch{
			sketchedLine(2, 1, 0.1, 50), sketchedLine(2, 3, 0.1, 0), sketchedLine(5, 2, 0.1, 0), sketchedLine(3, 4, 0.1, 0),
		}}.split()
	data[0].Gens[0].MinMW, data[0].Gens[0].MaxMW, data[0].Gens[1].MaxMW = 50, 100, 400
	link := grid.CaseLink{ID: 1, From: 2, To: 4, InService: true, MaxMW: 100}.Between(1, 2)
	data[0].Links, data[1].Links = []grid.Link{link}, []grid.Link{link}
	resistances, pointsMW := []float64{5e-5, 2e-5, 5e-5, 0}, []float64{-37, 43, -147, 0}
	return withLosses(data, func(r *grid.Region) {
		for i := range pointsMW {
			if b := r.Branch(i + 1); b != nil {
				b.Resistance, b.PointMW = resistances[i], pointsMW[i]
			}
		}
	})
}

func TestLossesDoNotMagnifyALinksTiltIntoAPrice(t *testing.T) {
	const share = 5. * 37 * 37 / 2 / (5*37*37 + 2*43*43 + 5*147*147)
	for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
		wantNear(t, "the price at bus 1", p.solve(t, pinnedLosses()).dispatch.LMP[1], -20*(1-share)/share, 0.001)
	}
}
