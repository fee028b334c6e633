package casefile

import (
	"fmt"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/power/grid"
)

// Format returns c as a MATPOWER version 2 case, which ParseCase reads back
// exactly, but for rounding in piecewise linear costs. Its curves must be of steps, and its
// ramp rates the same both ways, as a case has them. The columns that the DC model ignores
// get neutral values.
func Format(c *grid.Case) []byte {
	out := fmt.Appendf(nil, "function mpc = tieline_case\nmpc.version = '2';\nmpc.baseMVA = %g;\n", c.BaseMVA)
	types := busTypes(c)
	out = appendTable(out, "bus", "bus_i type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin", c.Buses, func(b grid.CaseBus) []float64 {
		return []float64{float64(b.ID), types[b.ID], b.LoadMW, 0, b.ShuntMW, 0, float64(b.Area), 1, 0, 230, 1, 1.1, 0.9}
	})
	genColumns, ramps := "bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin", slices.ContainsFunc(c.Gens, func(g grid.Gen) bool { return g.RampUp > 0 })
	if ramps {
		genColumns += " Pc1 Pc2 Qc1min Qc1max Qc2min Qc2max ramp_agc ramp_10 ramp_30 ramp_q apf"
	}
	out = appendTable(out, "gen", genColumns, c.Gens, func(g grid.Gen) []float64 {
		row := []float64{float64(g.Bus), 0, 0, 0, 0, 1, c.BaseMVA, status(g.InService), g.MaxMW, g.MinMW}
		if ramps {
			row = append(row, 0, 0, 0, 0, 0, 0, g.RampUp, 0, 0, 0, 0)
		}
		return row
	})
	out = appendTable(out, "branch", "fbus tbus r x b rateA rateB rateC ratio angle status angmin angmax", c.Branches, func(b grid.CaseBranch) []float64 {
		if !b.HasAngleLimit() {
			b.AngleMinDeg, b.AngleMaxDeg = -fullTurnDeg, fullTurnDeg
		}
		if b.EmergencyMW == 0 && b.LimitMW > 0 {
			b.EmergencyMW = 10 * grid.MaxMW // no limit, where 0 would be read as RATE_A
		}
		return []float64{float64(b.From), float64(b.To), b.ResistancePU, b.ReactancePU, 0, b.LimitMW, 0, b.EmergencyMW, b.Tap, b.ShiftDeg, status(b.InService), b.AngleMinDeg, b.AngleMaxDeg}
	})
	if !slices.ContainsFunc(c.Gens, func(g grid.Gen) bool { return g.Unpriced }) { // costs of 0 would make the units free
		out = appendCosts(out, "gencost", c.Gens)
	}
	return appendAllNames(c, appendInterfaces(c, appendReserves(c, appendLinks(c, out))))
}

func appendCosts(out []byte, field string, gens []grid.Gen) []byte {
	width := 0 // MATLAB wants rows of one length
	for _, g := range gens {
		width = max(width, len(costRow(g)))
	}
	return appendTable(out, field, "model startup shutdown n, then c2 c1 c0 (model 2) or n points of MW and $/h (model 1)", gens, func(g grid.Gen) []float64 {
		row := costRow(g)
		return append(row, make([]float64, width-len(row))...)
	})
}

// busTypes gives MATPOWER the one reference bus that it needs.
func busTypes(c *grid.Case) map[int]float64 {
	types := make(map[int]float64, len(c.Buses))
	for _, b := range c.Buses {
		types[b.ID] = loadBus
		if b.Isolated {
			types[b.ID] = isolatedBus
		}
	}
	next := float64(referenceBus)
	for _, g := range c.Gens {
		if g.InService && types[g.Bus] == loadBus {
			types[g.Bus], next = next, generatorBus
		}
	}
	return types
}

func status(inService bool) float64 {
	if inService {
		return 1
	}
	return 0
}

func appendTable[T any](out []byte, field, columns string, rows []T, values func(T) []float64) []byte {
	out = fmt.Appendf(out, "\n%% %s\nmpc.%s = [\n", columns, field)
	for _, r := range rows {
		for _, v := range values(r) {
			out = strconv.AppendFloat(append(out, '\t'), v, 'f', -1, 64)
		}
		out = append(out, ";\n"...)
	}
	return append(out, "];\n"...)
}
