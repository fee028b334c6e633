package coordinator

import (
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// Region 2 has 100 plants, each with a line to its city and a backup to its hub. Region 1 is just a line on the way from that hub to that
// city, and the loss of any plant's line fills it. So region 1 has every pair, and brings none. The time that is left is scaled down with
// the grid: at some point the solve uses over half of it.
func TestARegionIsNotLeftOutForPairsThatAnothersOutagesBring(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	sparesTheRegionOnTheWay(t, 0, time.Second)
}

// Region 1 also has a town, whose lines have room to spare. Region 2's cascade has the solve look ahead on all of those.
func TestARegionIsNotTakenForAFloodBecauseTheSolveLookedAheadOnItsLines(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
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

// cityAndItsNeighboursPlants has a city with a dear plant in region 1, and 48 cheap plants in region 2, each of which could serve it alone.
// The loss of a plant's main line throws its output onto one of the city's 24 feeders. So the cascade is region 2's, and runs over region 1's lines.
func cityAndItsNeighboursPlants() []*grid.Region {
	const plants, feeders, loadMW, city, hub = 48, 24, 9000, 1, 500
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	bus := func(id, region int, mw float64) {
		c.Buses, regionOf[id] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: mw}}), region
	}
	branch := func(from, to int, reactancePU, emergencyMW float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: reactancePU, EmergencyMW: emergencyMW})
	}
	bus(city, 1, loadMW)
	bus(hub, 2, 0)
	c.Gens = []grid.Gen{{ID: 1, Bus: city, InService: true, MaxMW: loadMW + 500, C1: 850}}
	for range 4 {
		branch(hub, city, 0.0002, 0)
	}
	for k := range feeders {
		bus(2+k, 1, 0)
		bus(600+k, 2, 0)
		branch(2+k, city, 0.1, 1.05*loadMW/plants)
		branch(600+k, 2+k, 0.1, 0)
	}
	for k := range plants {
		bus(1000+k, 2, 0)
		c.Gens = append(c.Gens, grid.Gen{ID: 2 + k, Bus: 1000 + k, InService: true, MaxMW: loadMW + 200, C1: 10 + 800*float64(k)/plants})
		branch(1000+k, hub, 0.002, 0)
		branch(1000+k, 600+k%feeders, 5, 0)
	}
	data := underPenalties(c.Split(regionOf))
	for _, r := range data {
		r.Contingencies.All = true
	}
	return data
}

func playCityAndPlants(timeLeft time.Duration) error {
	p := newTestPool().centrally()
	p.leader.TimeLeft, p.witness.TimeLeft = timeLeft, timeLeft
	_, err := p.play(cityAndItsNeighboursPlants())
	return err
}

func TestACascadeOverANeighboursLinesIsSolvedWhileThereIsTime(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if err := playCityAndPlants(30 * time.Second); err != nil {
		t.Error(err)
	}
}

// The time that is left is scaled down, as it would be by a large pool or by offers that make each iteration dear.
func TestACascadeThatOutlastsHalfTheTimeIsNotBlamedOnTheNeighbourWhoseLinesItFills(t *testing.T) {
	if openbug.Expect(t, `honest region 1 would be left out`) {
		return
	}
	for timeLeft := 100 * time.Millisecond; timeLeft < 4*time.Second; timeLeft *= 2 {
		if err := playCityAndPlants(timeLeft); err != nil && strings.Contains(err.Error(), "honest region 1 would be left out") {
			t.Fatalf("with %v left: %v", timeLeft, err)
		}
	}
}
