package operator

import (
	"encoding/json"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A feed restates its lists once, and is not told if the agent forgets that. So from a loss until the region's next bid,
// the store says what has been restated, and a restart goes on from there. An old disk could bring that back from an
// earlier loss. It is therefore dropped whenever a new loss is found: by a later dispatch, or by a note of a later revision.

const restatedKey = "restated"

// A restatement is how far a loss has been mended.
type restatement struct {
	Covered  uint64              `json:"covered"`  // the last interval that was known to be saved with the region's data
	Requests map[string][]uint64 `json:"requests"` // by list, the intervals for which it has come as a whole
	Files    []string            `json:"files"`    // the lists whose files have been written anew
}

// forget takes an interval's request out of some lists' restatements.
func (r *restatement) forget(interval uint64, list func(name string) bool) {
	left := map[string][]uint64{}
	for name, intervals := range r.Requests {
		left[name] = slices.DeleteFunc(slices.Clone(intervals), func(n uint64) bool { return n == interval && list(name) })
	}
	r.Requests = left
}

// restoreRestated takes a store that is damaged to have none.
func (in *Inputs) restoreRestated(stored []byte) {
	in.keptRestated = stored
	in.mending = stored != nil
	if in.store.Damaged() || json.Unmarshal(stored, &in.earlier) != nil {
		in.earlier = restatement{}
	}
}

// restated returns what earlier runs and this one have had restated in all, if next is what the API was given.
func (in *Inputs) restated(next map[uint64]given) restatement {
	r := restatement{Covered: max(in.covered, in.earlier.Covered), Requests: map[string][]uint64{}}
	for n, g := range next {
		for _, name := range g.Restates {
			r.Requests[name] = append(r.Requests[name], n)
		}
	}
	for _, l := range lists {
		intervals := r.Requests[l.name]
		for _, n := range in.earlier.Requests[l.name] {
			if g := next[n]; slices.Contains(wholeLists(&g.Inputs), l.name) || n <= in.progress.Pruned { // or else it has been taken back
				intervals = append(intervals, n)
			}
		}
		slices.Sort(intervals)
		r.Requests[l.name] = slices.Compact(intervals)
		if in.files.rewritten(l.name) || slices.Contains(in.earlier.Files, l.name) {
			r.Files = append(r.Files, l.name)
		}
	}
	return r
}

// encodeRestated is what the store is to have under restatedKey, or nil.
func (in *Inputs) encodeRestated(next map[uint64]given) (encoded []byte) {
	if in.mending || in.progress.Lost {
		encoded, _ = json.Marshal(in.restated(next))
	}
	return encoded
}

// wholeLists names the lists that may count as restated. An empty list of loads is how a feed says that none has changed.
func wholeLists(changes *grid.Inputs) []string {
	return slices.DeleteFunc(statedLists(changes), func(name string) bool { return name == "loads" && len(changes.Loads) == 0 })
}
