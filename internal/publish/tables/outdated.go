package tables

import (
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Outdated says which regions of a dispatch rest on an earlier interval's data.
type Outdated struct {
	Stale Lag `json:"stale"` // took part, but on inputs given for an earlier interval
	Held  Lag `json:"held"`  // were absent, and are held at their last outputs
	// Undispatched were absent too, but have no set points to be held at.
	Undispatched []int `json:"undispatched"`
}

// A Lag is a group of regions that are behind a dispatch.
type Lag struct {
	Regions []int `json:"regions"`
	// Intervals is the longest that any of them has gone without inputs, if they
	// are stale, or has been held.
	Intervals uint64 `json:"intervals"`
	// LoadMW is their load as the dispatch has it. Nobody knows the true one.
	LoadMW float64 `json:"load_mw"`
}

// OutdatedIn looks through a dispatch. A refusal, or nil, has no regions.
func OutdatedIn(o *signed.Outcome) Outdated {
	all := Outdated{Lag{Regions: []int{}}, Lag{Regions: []int{}}, []int{}}
	if o == nil || !o.Saved() {
		return all
	}
	for i := range o.Parts {
		switch part, now := &o.Parts[i], o.Head.Interval; {
		case part.Covered == 0:
			all.Undispatched = append(all.Undispatched, part.Region)
		case part.Covered < now:
			all.Held.add(part, now-part.Covered)
		case part.Inputs < now:
			all.Stale.add(part, now-part.Inputs)
		}
	}
	return all
}

func (l *Lag) add(part *dispatch.Part, intervals uint64) {
	l.Regions, l.Intervals = append(l.Regions, part.Region), max(l.Intervals, intervals)
	l.LoadMW = round(l.LoadMW+part.Outputs.LoadMW, 1e6)
}
