package operator

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
)

// keptHeadrooms is four hours of 5-minute intervals.
const keptHeadrooms = 48

// A Headroom is how much more the region's generators offered than one dispatch took. It is the
// region's alone: offers are private, so no dispatch says how much the whole pool has left.
type Headroom struct {
	Interval uint64  `json:"interval"`
	OpenedMs int64   `json:"opened_ms"`
	MW       float64 `json:"mw"`
	// InReachMW is the part of it within the interval's ramp limits, if the agent knows those.
	InReachMW *float64 `json:"in_reach_mw,omitempty"`
}

// Headrooms are those of the last dispatches that covered the region, oldest first.
type Headrooms []Headroom

// With returns a new list that ends with the dispatch in n, if that covers the region. offered is the data that
// the region's part was computed from, and reach is the same within its ramp limits. Either may be nil.
func (list Headrooms) With(n *message.Notice, offered, reach *grid.Region) Headrooms {
	part := dispatched(n)
	if part == nil || offered == nil || !n.Dispatch().Head.Covers(part.Region) {
		return list
	}
	next := Headroom{Interval: part.Covered, OpenedMs: n.Dispatch().Head.OpenedMs, MW: spareMW(offered, part)}
	if reach != nil {
		next.InReachMW = new(spareMW(reach, part))
	}
	return slices.Concat(list[max(0, len(list)+1-keptHeadrooms):], Headrooms{next})
}

func spareMW(r *grid.Region, part *dispatch.Part) (sum float64) {
	setMW := map[int]float64{}
	for _, g := range part.Outputs.Gens {
		setMW[g.Gen] = g.MW
	}
	for _, g := range r.Gens {
		if g.InService {
			sum += max(0, g.MaxMW-setMW[g.ID])
		}
	}
	return sum
}
