package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// acrossAnAngleLimit has a cheap unit reach a load through region 2, whose line carries 1,000 MW a radian.
// The case rates that line at 40 MW, and an input has raised that to 150.
func acrossAnAngleLimit(t *testing.T, minDeg, maxDeg, loadMW float64) []*grid.Region {
	return acrossAnAngleLimitUnder(t, minDeg, maxDeg, loadMW, (*grid.Case).InterfaceMap)
}

func acrossAnAngleLimitUnder(t *testing.T, minDeg, maxDeg, loadMW float64, mapOf func(*grid.Case) []grid.Interface) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{
		{ID: 1, Bus: 1, InService: true, MaxMW: 200, C1: 10},
		{ID: 2, Bus: 4, InService: true, MaxMW: 200, C1: 50},
	}}
	for id := 1; id <= 3; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: id, To: id + 1, InService: true, ReactancePU: 0.1})
	}
	c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 4, LoadMW: loadMW}})
	c.Branches[1].AngleMinDeg, c.Branches[1].AngleMaxDeg, c.Branches[1].LimitMW = minDeg, maxDeg, 40
	if err := c.AddAngleInterfaces(func(int) bool { return true }); err != nil {
		t.Fatal(err)
	}
	data := priced(c.Split(map[int]int{1: 1, 2: 2, 3: 2, 4: 3}))
	data[1].Lines[0].LimitMW = 150
	for i, r := range data {
		data[i] = r.Under(grid.Market{Penalties: r.Penalties, Interfaces: mapOf(&c)}, nil)
	}
	return data
}

func TestAnAbsentRegionsAngleLimitIsKept(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		p.solve(t, acrossAnAngleLimit(t, -3, 3, 30))
		p.absent = map[int]bool{2: true}
		iv := p.solve(t, acrossAnAngleLimit(t, -3, 3, 100))
		wantNear(t, "the cheap unit", iv.published[1].Gens[0].MW, 1000*3*math.Pi/180, 1e-5)
	})
}

func TestAnUnevenAngleLimitKeepsItsLooseSideWhenARatingIsRaised(t *testing.T) {
	iv := newTestPool().solve(t, acrossAnAngleLimit(t, -3, 30, 100))
	wantNear(t, "the cheap unit", iv.published[1].Gens[0].MW, 100, 1e-5)
}

func TestAnUnevenAngleLimitKeepsItsTightSideOnTheMapOrOffIt(t *testing.T) {
	for _, mapOf := range []func(*grid.Case) []grid.Interface{(*grid.Case).InterfaceMap, func(*grid.Case) []grid.Interface { return nil }} {
		iv := newTestPool().solve(t, acrossAnAngleLimitUnder(t, -30, 3, 100, mapOf))
		wantNear(t, "the cheap unit", iv.published[1].Gens[0].MW, 1000*3*math.Pi/180, 1e-5)
	}
}

// The first of two ties has a phase shift beyond its angle limits, which therefore rule out a flow of 0.
func TestATieThatOneEndOpensHasNoAngleLimit(t *testing.T) {
	c := grid.Case{BaseMVA: 100}
	for id := 1; id <= 2; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: 50}})
		c.Gens = append(c.Gens, grid.Gen{ID: id, Bus: id, InService: true, MaxMW: 200, C1: float64(10 * id)})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: 1, To: 2, InService: true, ReactancePU: 0.1})
	}
	c.Branches[0].ShiftDeg, c.Branches[0].AngleMinDeg, c.Branches[0].AngleMaxDeg = 10, -8, 8
	if err := c.AddAngleInterfaces(func(int) bool { return true }); err != nil {
		t.Fatal(err)
	}
	for end := range 2 {
		data := c.Split(map[int]int{1: 1, 2: 2})
		data[end].Ties[0].InService = false
		for i, r := range data {
			data[i] = r.Under(grid.Market{Interfaces: c.InterfaceMap()}, nil)
		}
		iv := newTestPool().solve(t, data)
		wantNear(t, "the cheap unit", iv.published[1].Gens[0].MW, 100, 1e-5)
	}
}
