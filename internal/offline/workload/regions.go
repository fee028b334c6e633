package workload

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/offline/partition"
	"tieline.dev/tieline/internal/power/grid"
)

// assignRegions returns the region of every bus that takes part.
func assignRegions(c *grid.Case, opts Options) (map[int]int, error) {
	switch {
	case opts.Regions != 0 && opts.RegionsFile != "":
		return nil, errors.New("give either a number of regions or a file of them, not both")
	case opts.Regions != 0:
		return partitionCase(c, opts.Regions)
	case opts.RegionsFile != "":
		return readRegions(opts.RegionsFile, c)
	}
	return areasAsRegions(c), nil
}

func readRegions(path string, c *grid.Case) (map[int]int, error) {
	regionOf := make(map[int]int, len(c.Buses))
	for _, b := range c.Buses {
		regionOf[b.ID] = 0
	}
	err := regionsCSV.Naming(c.Names.Directory()).Read(path, func(row []float64) error {
		bus, region := int(row[0]), int(row[1])
		switch earlier, known := regionOf[bus]; {
		case !known:
			return fmt.Errorf("the case has no bus %d", bus)
		case earlier != 0 && earlier != region:
			return fmt.Errorf("bus %d is already in region %d", bus, earlier)
		}
		regionOf[bus] = region
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i, b := range c.Buses {
		if regionOf[b.ID] == 0 && b.Beside != 0 {
			regionOf[b.ID] = regionOf[b.Beside]
		}
		if regionOf[b.ID] == 0 && !b.Isolated {
			// The line is where the bus belongs in a file with a header, in the case's order.
			return nil, fmt.Errorf("%s:%d: bus %d has no region: add a line for it", path, i+2, b.ID)
		}
	}
	return regionOf, nil
}

// areasAsRegions keeps the areas' numbers, but adds 1 to all if they start at 0.
func areasAsRegions(c *grid.Case) map[int]int {
	offset := 0
	if slices.ContainsFunc(c.Buses, func(b grid.CaseBus) bool { return b.Area == 0 && !b.Isolated }) {
		offset = 1
	}
	regionOf := make(map[int]int, len(c.Buses))
	for _, b := range c.Buses {
		regionOf[b.ID] = b.Area + offset
	}
	return regionOf
}

// partitionCase makes regions of about equal size, with few ties between them.
func partitionCase(c *grid.Case, regions int) (map[int]int, error) {
	live := 0
	for _, b := range c.Buses {
		if !b.Isolated {
			live++
		}
	}
	if regions < 1 || regions > live {
		return nil, fmt.Errorf("cannot make %d regions of %d buses: ask for 1 to %[2]d", regions, live)
	}
	return Partition(c, slices.Repeat([]float64{1}, regions)), nil
}

// Partition gives each bus that is not isolated a region, whose sizes follow the shares. There must be a bus for each share.
func Partition(c *grid.Case, shares []float64) map[int]int {
	vertex := make(map[int]int, len(c.Buses))
	for _, b := range c.Buses {
		if !b.Isolated {
			vertex[b.ID] = len(vertex)
		}
	}
	var edges [][2]int
	for _, b := range c.Branches {
		from, fromLive := vertex[b.From]
		to, toLive := vertex[b.To]
		if b.InService && fromLive && toLive {
			edges = append(edges, [2]int{from, to})
		}
	}
	part := partition.Split(len(vertex), edges, shares)
	regionOf := make(map[int]int, len(vertex))
	for bus, v := range vertex {
		regionOf[bus] = part[v] + 1
	}
	return regionOf
}
