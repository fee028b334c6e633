package operator

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
)

// keptHeadrooms is four hours of 5-minute intervals.
const keptHeadrooms = 48

// A Headroom is how much more the region's generators offered than one dispatch took. It is exact, and
// there even if the operator keeps the figure out of the dispatch.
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
func (list Headrooms) With(n *message.Decision, offered, reach *grid.Region) Headrooms {
	part := dispatched(n)
	if part == nil || offered == nil || !n.Dispatch().Head.Covers(part.Region) {
		return list
	}
	if len(list) > 0 && list[len(list)-1].Interval == part.Covered {
		return list
	}
	setMW := part.Outputs.SetPointsMW()
	next := Headroom{Interval: part.Covered, OpenedMs: n.Dispatch().Head.OpenedMs, MW: offered.HeadroomMW(setMW)}
	if reach != nil {
		next.InReachMW = new(reach.HeadroomMW(setMW))
	}
	return slices.Concat(list[max(0, len(list)+1-keptHeadrooms):], Headrooms{next})
}
