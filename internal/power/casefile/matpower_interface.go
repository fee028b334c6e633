package casefile

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// The tables that define a case's interfaces, as in MATPOWER's manual.
const interfaceMapField, interfaceLimitsField = "if.map", "if.lims"

func (p *parser) readInterfaces(c *grid.Case) error {
	if p.tables[interfaceMapField] != nil {
		if err := p.eachRow(interfaceMapField, 2, func(v []float64) error { return addInterfaceBranch(c, v) }); err != nil {
			return err
		}
	}
	if p.tables[interfaceLimitsField] == nil {
		return nil
	}
	limited := map[float64]bool{}
	return p.eachRow(interfaceLimitsField, 3, func(v []float64) error {
		if limited[v[0]] {
			return fmt.Errorf("interface %.10g is given limits twice", v[0])
		}
		limited[v[0]] = true
		return limitInterface(c, v)
	})
}

func addInterfaceBranch(c *grid.Case, v []float64) error {
	if !isWhole(v[0], 1, grid.MaxID) {
		return fmt.Errorf("the interface number %g must be a whole number from 1 to %d", v[0], grid.MaxID)
	}
	id := int(v[0])
	if !isWhole(math.Abs(v[1]), 1, float64(len(c.Branches))) {
		return fmt.Errorf("interface %d: the case has no branch %.10g", id, math.Abs(v[1]))
	}
	at, known := slices.BinarySearchFunc(c.Interfaces, id, func(f grid.LimitedInterface, id int) int { return f.ID - id })
	if !known {
		c.Interfaces = slices.Insert(c.Interfaces, at, grid.Interface{ID: id}.Unlimited())
	}
	if len(c.Interfaces) > grid.MaxInterfaces {
		return fmt.Errorf("there may be at most %d interfaces", grid.MaxInterfaces)
	}
	f := &c.Interfaces[at]
	f.Branches = append(f.Branches, int(v[1]))
	return f.Validate()
}

func limitInterface(c *grid.Case, v []float64) error {
	var f *grid.LimitedInterface
	if isWhole(v[0], 1, grid.MaxID) {
		f = c.Interface(int(v[0]))
	}
	if f == nil {
		return fmt.Errorf("interface %.10g has limits, but no row in the map", v[0])
	}
	// Cases write "no limit" as Inf or as some huge number.
	f.MinMW, f.MaxMW = grid.Bound(v[1]), grid.Bound(v[2])
	if f.MinMW < -grid.MaxMW {
		f.MinMW = -grid.NoBound()
	}
	if f.MaxMW > grid.MaxMW {
		f.MaxMW = grid.NoBound()
	}
	return f.Validate()
}

func appendInterfaces(c *grid.Case, out []byte) []byte {
	if len(c.Interfaces) == 0 {
		return out
	}
	var rows [][]float64
	for _, f := range c.Interfaces {
		for _, signed := range f.Branches {
			rows = append(rows, []float64{float64(f.ID), float64(signed)})
		}
	}
	out = appendTable(out, interfaceMapField, "interface branch (negative if it counts to-from)", rows, func(row []float64) []float64 { return row })
	return appendTable(out, interfaceLimitsField, "interface min_mw max_mw", c.Interfaces, func(f grid.LimitedInterface) []float64 {
		return []float64{float64(f.ID), float64(f.MinMW), float64(f.MaxMW)}
	})
}
