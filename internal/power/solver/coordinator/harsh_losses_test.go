package coordinator

import (
	"math"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/region"
)

// Loss points lie far from the flows, so the linearised losses are negative. Some lines are breakers, open or very short.
func TestLossPointsFarFromTheFlowsLeaveNoHonestRegionOut(t *testing.T) {
	t.Parallel()
	const seed = 87
	draw := rand.New(rand.NewPCG(seed, 3))
	data := withLosses(gridtest.Random(seed, 27, 3).Regions(), func(r *grid.Region) {
		for i := range r.Gens {
			g := &r.Gens[i]
			g.C1, g.C2, g.Curve = 100*g.C1, 100*g.C2, nil
		}
		for i := range r.Lines {
			l := &r.Lines[i]
			l.ShiftMW, l.MWPerRad, l.PointMW = 0, math.Abs(l.MWPerRad), 2000*draw.Float64()-1000
			switch draw.IntN(14) {
			case 0:
				l.MWPerRad = grid.BreakerMWPerRad
			case 1:
				l.InService = false
			case 2:
				l.MWPerRad = 1e7
			}
		}
	})
	p := newTestPool()
	p.unjudged = true
	iv, err := p.play(data)
	if err != nil {
		t.Fatal(err)
	}
	if len(iv.leftOut) > 0 {
		t.Errorf("left out: %v", iv.leftOut)
	}
}

func TestTheFinePartsOfABreakersLossesAreSentAndBounded(t *testing.T) {
	data := lossy(nil)[0]
	data.Lines[0].MWPerRad = grid.BreakerMWPerRad
	data.Links = []grid.Link{grid.CaseLink{ID: 1, From: 1, To: 4}.Between(1, 3)} // so both its ends are at the boundary
	e, report, err := region.New().Open(data)
	if err != nil {
		t.Fatal(err)
	}
	tangents := resend(t, &report.Ratings.Tangents)
	report.Ratings.Tangents = *tangents
	if len(tangents.Pieces[0].Fine) == 0 {
		t.Fatalf("%+v have no fine parts", tangents)
	}
	tangents.Pieces[0].Fine = []float64{1e6, -1e6}
	if region.ValidateReport(report, e) == nil {
		t.Error("a fine part may be of any size")
	}
}
