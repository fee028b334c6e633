package interior

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// RoundedOffMW returns what the bounds of a stand-in's line limits have lost of their held flows, by line.
// That is up to 0.06 W if a line has no rating. The stand-in must not be empty.
func RoundedOffMW(s *model.StandIn) map[int]float64 {
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // it was opened with that
	n, restsMW := study.network, map[int]float64{}
	busMW := slices.Clone(s.BusMW)
	for at, mw := range s.Cuts {
		busMW[at] += mw
	}
	angles := n.Vector(busMW)
	n.Spread(angles, sparse.Vector{})
	for _, g := range s.LineLimits {
		l, _ := n.Line(g.Branch)
		restsMW[g.Branch] = n.FlowMW(l, angles) - g.HeldMW()
	}
	return restsMW
}
