package coordinator

import (
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/power/grid"
)

// Region 2 has 100 plants, each with a line to its city and a backup to its hub. Region 1 is just a line on the way from that hub to that
// city, and the loss of any plant's line fills it. So region 1 has every pair, and brings none. The time that is left is scaled down with
// the grid: at some point the solve uses over half of it.
func TestARegionIsNotLeftOutForPairsThatAnothersOutagesBring(t *testing.T) {
	sparesTheRegionOnTheWay(t, 0, time.Second)
}

// Region 1 also has a town, whose lines have room to spare. Region 2's cascade has the solve look ahead on all of those.
func TestARegionIsNotTakenForAFloodBecauseTheSolveLookedAheadOnItsLines(t *testing.T) {
	sparesTheRegionOnTheWay(t, 60, 200*time.Millisecond)
}

func sparesTheRegionOnTheWay(t *testing.T, townBuses int, mostLeft time.Duration) {
	const plants, city, hub = 100, 3, 4
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{1: 1, 2: 1, city: 2, hub: 2}
	branch := func(from, to int, reactancePU, emergencyMW float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: reactancePU, EmergencyMW: emergencyMW})
	}
	c.Buses = []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: city, LoadMW: 20 * plants}}, {Bus: grid.Bus{ID: hub}}}
	c.Gens = []grid.Gen{{ID: 1, Bus: city, InService: true, MaxMW: 20 * plants, C1: 60}}
	branch(1, 2, 0.0004, 27)
	branch(hub, 1, 0.0003, 0)
	branch(2, city, 0.0003, 0)
	for bus := 5; bus < 5+plants; bus++ {
		c.Buses, regionOf[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus}}), 2
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 30, C1: 20 + float64(bus)/1000})
		branch(bus, city, 0.01, 0)
		branch(bus, hub, 1, 0)
	}
	for i := range townBuses {
		const first = 1000
		c.Buses, regionOf[first+i] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: first + i, LoadMW: float64(1 + i%7)}}), 1
		branch(first+i, first+(i+1)%townBuses, 0.01, 1000)
		branch(first+i, first+(i+7)%townBuses, 0.02, 1000)
		if i == 0 {
			c.Gens = append(c.Gens, grid.Gen{ID: first, Bus: first, InService: true, MaxMW: 500, C1: 10})
		}
	}
	data := underPenalties(c.Split(regionOf))
	for _, r := range data {
		r.Contingencies.All = true
	}
	for timeLeft := 50 * time.Millisecond; timeLeft < mostLeft; timeLeft *= 2 {
		p := newTestPool().centrally()
		p.leader.TimeLeft, p.witness.TimeLeft = timeLeft, timeLeft
		if _, err := p.play(data); err != nil && strings.Contains(err.Error(), "honest region 1 would be left out") {
			t.Fatalf("with %v left: %v", timeLeft, err)
		}
	}
}
