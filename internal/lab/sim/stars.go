package sim

import "tieline.dev/tieline/internal/power/grid"

// ringOfStars has regions of some size, each a plant amid its loads. Every load is tied to the next region, so the equivalents are dense.
func ringOfStars(stars, size int) func(uint64) []*grid.Region {
	c, regions := grid.Case{BaseMVA: 100}, map[int]int{}
	branch := func(from, to int) {
		id := len(c.Branches) + 1
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: from, To: to, InService: true, ReactancePU: 0.05 + float64(id%7)/100, EmergencyMW: 500})
	}
	for bus := 1; bus <= stars*size; bus++ {
		star := (bus - 1) / size
		c.Buses, regions[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 10}}), 1+star
		if centre := 1 + star*size; bus == centre {
			c.Gens = append(c.Gens, grid.Gen{ID: 1 + star, Bus: bus, InService: true, MaxMW: 30 * float64(size), C1: 20 + float64(star), C2: 0.05})
		} else {
			branch(centre, bus)
			branch(bus, 1+(bus-1+size)%(stars*size))
		}
	}
	return func(uint64) []*grid.Region { return c.Split(regions) }
}
