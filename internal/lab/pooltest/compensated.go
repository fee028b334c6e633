package pooltest

import "tieline.dev/tieline/internal/power/grid"

// Compensated returns a ring of four regions, with one line each. Region 1's has this reactance, and every other branch 0.1.
func Compensated(reactancePU float64) []*grid.Region {
	const buses = 8
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for bus := 1; bus <= buses; bus++ {
		regionOf[bus] = (bus + 1) / 2
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 10}})
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 50, C1: float64(10 * bus), C2: 0.1})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: bus, From: bus, To: 1 + bus%buses, InService: true, ReactancePU: 0.1})
	}
	c.Branches[0].ReactancePU = reactancePU
	return c.Split(regionOf)
}
