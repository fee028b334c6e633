package gridtest

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Burdens are ways for one region to make thousands of limits bind, though none of its figures is unusual.
var Burdens = map[string]func(liar *grid.Region, pool []*grid.Region, p grid.Penalties){
	"honest":  func(*grid.Region, []*grid.Region, grid.Penalties) {},
	"ratings": func(liar *grid.Region, pool []*grid.Region, _ grid.Penalties) { derate(liar, pool) },
	"offers": func(liar *grid.Region, _ []*grid.Region, p grid.Penalties) {
		for i := range liar.Lines {
			liar.Lines[i].LimitMW, liar.Lines[i].EmergencyMW = 0, 0
		}
		for i := range liar.Gens {
			g := &liar.Gens[i]
			g.RampUp, g.RampDown = 0, 0
			g.Curve, g.C2, g.C1, g.MinMW, g.MaxMW = nil, 0, 10-p.LinePriceCap-p.SurplusPrice, 0, 9e4
			if i%2 == 0 {
				g.C1, g.MinMW, g.MaxMW = p.LinePriceCap+p.ShortagePrice-10, -9e4, 0
			}
		}
	},
	"phases": func(liar *grid.Region, _ []*grid.Region, _ grid.Penalties) {
		for i := range liar.Lines {
			liar.Lines[i].ShiftMW = float64(i%7-3) * 3e3
		}
	},
	"congested": func(liar *grid.Region, pool []*grid.Region, p grid.Penalties) {
		for _, r := range pool {
			for i := range r.Lines {
				r.Lines[i].LimitMW, r.Lines[i].EmergencyMW = r.Lines[i].LimitMW*0.6, r.Lines[i].EmergencyMW*0.6
			}
		}
		derate(liar, pool)
	},
}

// derate lowers the ratings of all a region's branches. Its ties get those at both ends, as the lower end's would hold.
func derate(liar *grid.Region, pool []*grid.Region) {
	for i := range liar.Lines {
		liar.Lines[i].LimitMW, liar.Lines[i].EmergencyMW = 0.01, 0.01
	}
	for _, r := range pool {
		for i := range r.Ties {
			if t := &r.Ties[i]; r == liar || t.Neighbour == liar.ID {
				t.LimitMW, t.EmergencyMW = 0.01, 0.01
			}
		}
	}
}

// Largest returns the region that has the most lines.
func Largest(regions []*grid.Region) *grid.Region {
	return slices.MaxFunc(regions, func(a, b *grid.Region) int { return len(a.Lines) - len(b.Lines) })
}
