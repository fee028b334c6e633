package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// throughFlow has region 1 feed a load by line 1, and by ties 2 and 3 through the parallel lines of region 2. Only the last
// of those has an emergency rating that it can reach, which it does once they carry 100 MW between them.
func throughFlow(lines, outage int, loadMW float64) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 1000, C1: 10}, {ID: 2, Bus: 2, InService: true, MaxMW: 1000, C1: 50}}}
	for i, mw := range []float64{0, loadMW, 0, 0} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 1 + i, LoadMW: mw}})
	}
	branch := func(from, to int, emergencyMW float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: 0.1, EmergencyMW: emergencyMW})
	}
	branch(1, 2, 0)
	branch(1, 3, 0)
	branch(4, 2, 0)
	for range lines - 1 {
		branch(3, 4, 1000)
	}
	branch(3, 4, 100/float64(lines))
	data := priced(c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2}))
	for _, r := range data {
		r.Contingencies, r.ContingencyPriceCap = grid.Contingencies{Branches: []int{outage}}, 2000
	}
	return data
}

// raiseLoadAroundHeldRegion holds region 2 at a light load, and then judges every pair of a heavy one, with none excused.
func raiseLoadAroundHeldRegion(t *testing.T, lines, outage int) {
	p := newTestPool()
	p.solve(t, throughFlow(lines, outage, 10))
	p.absent = map[int]bool{2: true}
	data := throughFlow(lines, outage, 600)
	iv := p.solve(t, data)
	s := iv.security(data)
	s.Optional = map[int]bool{0: true}
	if _, err := s.Pulls(data, iv.dispatch); err != nil {
		t.Error(err)
	}
}

func TestEveryLineOfASmallHeldRegionSurvivesAnOutageElsewhere(t *testing.T) {
	raiseLoadAroundHeldRegion(t, 100, 1)
}

func TestEveryLineOfALargeHeldRegionSurvivesAnOutageElsewhere(t *testing.T) {
	raiseLoadAroundHeldRegion(t, 101, 1)
}

func TestAHeldRegionSurvivesTheLossOfItsOwnLineThoughItsNeighboursSendMoreThroughIt(t *testing.T) {
	raiseLoadAroundHeldRegion(t, 2, 4)
}
