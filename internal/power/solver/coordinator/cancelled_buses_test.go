package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// cancellingAtEveryBus has two regions of four buses, each a full mesh, and a tie at every bus. At each of region 2's buses a series capacitor
// cancels all else that the bus sees, the rest of the pool included. No loop resonates, and every flow is ordinary.
func cancellingAtEveryBus(detunedMWPerRad float64) []*grid.Region {
	const ordinary, strong = 1e3, 2e3 // MW per radian
	const outside = ordinary / 5      // between any two of region 2's buses, by way of region 1
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 6, InService: true, MaxMW: 500, C1: 90}}}
	regionOf := map[int]int{}
	link := func(from, to int, mwPerRad float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + len(c.Branches), From: from, To: to, InService: true, ReactancePU: 100 / mwPerRad})
	}
	for id := 1; id <= 8; id++ {
		c.Buses, regionOf[id] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}}), 1+id/5
		if id <= 4 {
			link(id, id+4, ordinary)
		}
	}
	for i, ends := range [][2]int{{1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}} {
		link(ends[0], ends[1], ordinary)
		if i == 2 || i == 3 {
			link(ends[0]+4, ends[1]+4, -2*strong-3*outside+detunedMWPerRad)
		} else {
			link(ends[0]+4, ends[1]+4, strong)
		}
	}
	c.Buses[5].LoadMW, c.Branches[1].EmergencyMW = 300, 50
	data := underPenalties(c.Split(regionOf))
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{1}}
	}
	return data
}

func TestCapacitorsThatCancelAtEveryBusOfARegionFalsifyNoFactor(t *testing.T) {
	wantMW := newTestPool().solve(t, cancellingAtEveryBus(0.1)).dispatch.MW[1]
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		if iv := p.solve(t, cancellingAtEveryBus(0.005)); len(iv.leftOut) > 0 || math.Abs(iv.dispatch.MW[1]-wantMW) > 0.01 {
			t.Errorf("the cheap unit runs at %.2f MW, and should at %.2f; left out: %v", iv.dispatch.MW[1], wantMW, iv.leftOut)
		}
	}
}

// cancellingWithABreaker is such a pool in which region 2's weights cancel while its own ties are open. Its bus 6 is split by a closed
// breaker, whose opening is the contingency. The new bus takes those of bus 6's four branches that moved has a bit for, and ties has one for each tie.
func cancellingWithABreaker(detunedMWPerRad float64, moved, ties int) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 6, InService: true, MaxMW: 500, C1: 90}}}
	regionOf := map[int]int{}
	link := func(from, to int, mwPerRad float64) {
		ends := []int{from, to}
		if at := slices.Index(ends, 6); at >= 0 {
			ends[at], moved = 6+3*(moved&1), moved>>1
		}
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + len(c.Branches), From: ends[0], To: ends[1], InService: true, ReactancePU: 100 / mwPerRad, EmergencyMW: 150})
	}
	for id := 1; id <= 9; id++ {
		c.Buses, regionOf[id] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}}), 1+id/5
		if id <= 4 && ties>>(id-1)&1 > 0 {
			link(id, id+4, 1e3)
		}
	}
	for i, ends := range [][2]int{{1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}} {
		link(ends[0], ends[1], 1e3)
		link(ends[0]+4, ends[1]+4, []float64{2e3, 2e3, -4e3 + detunedMWPerRad, -4e3 + detunedMWPerRad, 2e3, 2e3}[i])
	}
	link(6, 9, 1e12)
	c.Buses[5].LoadMW = 300
	data := underPenalties(c.Split(regionOf))
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{len(c.Branches)}}
	}
	return data
}

func TestCapacitorsThatCancelWithTheTiesOpenFalsifyNoFactorOfABreaker(t *testing.T) {
	for _, ties := range []int{0b1111, 0b0111, 0b0011} {
		for moved := 1; moved < 8; moved++ {
			data := cancellingWithABreaker(0.001, moved, ties)
			if iv, err := newTestPool().play(data); err != nil || iv.boundaries[2].Contingencies.Checked != 1 {
				t.Errorf("with ties %b and branches %b moved, the outage is unchecked or wrong: %v", ties, moved, err)
			}
		}
	}
}
