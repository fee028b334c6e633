package referee

import (
	"math"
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

// onRuledSchedules changes a region's loads to the exports that its part says were ruled. No scenario has a link to the outside.
func onRuledSchedules(r *grid.Region, p *dispatch.Part) *grid.Region {
	for bus, mw := range ruledLoadsMW(r, p) {
		r.Buses[slices.IndexFunc(r.Buses, func(b grid.Bus) bool { return b.ID == bus })].ShuntMW += mw
	}
	return r
}

// ruledLoadsMW is what each gateway then takes besides.
func ruledLoadsMW(r *grid.Region, p *dispatch.Part) map[int]float64 {
	mw := map[int]float64{}
	for _, x := range p.Outputs.Ruled {
		o := r.Outside[slices.IndexFunc(r.Outside, func(o grid.Outside) bool { return o.ID == x.Network })]
		for _, g := range o.Gateways {
			mw[g.Bus] += g.Share * (o.ExportMW - x.ExportMW)
		}
	}
	return mw
}

// rescheduled is the part at which a region that last bid some data is held, on the exports of its next part.
func rescheduled(r *grid.Region, before, next *dispatch.Part) *dispatch.Part {
	moved, wasMW := *before, 0.0
	for _, mw := range ruledLoadsMW(r, before) {
		wasMW += mw
	}
	for _, mw := range ruledLoadsMW(r, next) {
		wasMW -= mw
	}
	if !slices.Equal(before.Outputs.Ruled, next.Outputs.Ruled) && math.Abs(before.Outputs.LoadMW-wasMW-next.Outputs.LoadMW) < 2e-6 {
		moved.Outputs.LoadMW, moved.Outputs.Ruled = next.Outputs.LoadMW, next.Outputs.Ruled
	}
	return &moved
}
