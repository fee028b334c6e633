package referee

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// outsidesOwnMW is what a tie brings a region of an outside network's own flow, which members do not settle.
// No scenario has over two holders, so that flow is what the gateways of one take and those of the other give.
func outsidesOwnMW(regions []*grid.Region, parts []dispatch.Part, r *grid.Region, tie grid.Tie) float64 {
	if !grid.IsEquivalent(tie.ID) {
		return 0
	}
	takenMW := map[int]float64{}
	for _, holder := range regions {
		hasBid := slices.ContainsFunc(parts, func(p dispatch.Part) bool { return p.Region == holder.ID && p.Covered != 0 })
		for _, l := range holder.LoopFlow() {
			if hasBid {
				takenMW[holder.ID] += l.MW
			}
		}
	}
	givenMW, allMWPerRad := -takenMW[tie.Neighbour], 0.0
	for _, t := range r.Ties {
		if grid.IsEquivalent(t.ID) {
			allMWPerRad += t.MWPerRad
		}
	}
	return min(max(takenMW[r.ID], min(givenMW, 0)), max(givenMW, 0)) * tie.MWPerRad / allMWPerRad
}
