package coordinator

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The tests here are the smallest forms of what went wrong on real grids.

func TestOffersThatAreAllButTiedDoNotCreep(t *testing.T) {
	for _, gap := range []float64{3e-6, 1e-5, 1e-4} {
		data := ring()
		data[0].Gens[0].MaxMW, data[2].Buses[0].LoadMW = 3000, 1970
		data[2].Gens[0] = grid.Gen{ID: 2, Bus: 5, InService: true, MaxMW: 3000, C1: 10 + gap}
		iv := newTestPool().solve(t, data)
		if wantNear(t, "the cheaper generator's output", iv.dispatch.MW[1], 2000, 1e-3); iv.round > 20 {
			t.Errorf("offers $%g apart took %d rounds", gap, iv.round)
		}
	}
}

// lever is a triangle whose two generators are all but at one bus, so that
// trading one for the other barely relieves the line from 1 to 3. Cheap
// generators at the load run flat out. It returns the price there too.
func lever(stiffMWPerRad, dearMW float64) (data []*grid.Region, price float64) {
	const loadMW, c2 = 400, 0.05
	relief := 1000 / (2*stiffMWPerRad + 1000) // for each MW traded
	share := (1 + relief) / 2                 // of generator 1's output that takes the line
	r := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2}, {ID: 3, LoadMW: loadMW + 200}},
		Lines: []grid.Branch{
			{ID: 1, From: 1, To: 2, InService: true, MWPerRad: stiffMWPerRad},
			{ID: 2, From: 1, To: 3, InService: true, MWPerRad: 1000, LimitMW: share*loadMW - relief*dearMW},
			{ID: 3, From: 2, To: 3, InService: true, MWPerRad: 1000}},
		Gens: []grid.Gen{
			{ID: 1, Bus: 1, InService: true, MaxMW: 500, C2: c2, C1: 10},
			{ID: 2, Bus: 2, InService: true, MaxMW: 500, C2: c2, C1: 60}}}
	for id := 3; id < 13; id++ {
		r.Gens = append(r.Gens, grid.Gen{ID: id, Bus: 3, InService: true, MaxMW: 20, C1: float64(id)})
	}
	cheap, dear := 10+2*c2*(loadMW-dearMW), 60+2*c2*dearMW
	return []*grid.Region{r}, cheap + share*(dear-cheap)/relief
}

func TestSensitivePricesAreRightToTheCent(t *testing.T) {
	for _, stiff := range []float64{2e5, 1e6, 3e6} {
		p := newTestPool()
		for dearMW := 10.0; dearMW < 400; dearMW *= 1.1 {
			data, price := lever(stiff, dearMW)
			wantNear(t, fmt.Sprintf("at %g and %g, the price", stiff, dearMW), p.solve(t, data).dispatch.LMP[3], price, 0.002)
		}
	}
}

// flatAndTight is one large region with flat offers and many binding lines.
func flatAndTight(t *testing.T, buses int) []*grid.Region {
	data := gridtest.Random(3, buses, 1).Regions()
	for i := range data[0].Gens {
		data[0].Gens[i].C2 = 0
	}
	return data
}

func TestALargeRegionConvergesAndLetsGoOfLinesThatEmptied(t *testing.T) {
	p, most := newTestPool(), 0
	p.observe = func(iv *interval, _ *model.Update) { most = max(most, len(iv.in[0].Report.Monitored)) }
	iv := p.solve(t, flatAndTight(t, 1500))
	letsGo := !usualMethod.Bids // a report with bids keeps its lines
	if last := len(iv.in[0].Report.Monitored); iv.round > 30 || letsGo && last >= most {
		t.Errorf("after %d rounds it monitors %d lines, and monitored at most %d", iv.round, last, most)
	}
}
