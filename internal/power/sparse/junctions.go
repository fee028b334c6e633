package sparse

import "slices"

// Junctions list, for each run of a tree, where some sets of trails join it. They are never modified.
type Junctions struct {
	sets  int
	byEnd map[int32][]junction
}

type junction struct{ set, start, place int32 }

// NewJunctions takes sets that are all of one tree.
func NewJunctions(sets []*Trails) *Junctions {
	js := &Junctions{len(sets), map[int32][]junction{}}
	for set, trails := range sets {
		for _, r := range trails.runs {
			js.byEnd[r.end] = append(js.byEnd[r.end], junction{int32(set), r.start, r.place})
		}
	}
	return js
}

// A Meeting has the places at which the first Stretch of two sets begins. Both are -1 if they share none.
type Meeting struct{ Here, There int32 }

// Meetings has that of some trails with each set. It reads a few lists in order, where Shared would visit every set.
func (js *Junctions) Meetings(a *Trails) []Meeting {
	meetings := slices.Repeat([]Meeting{{-1, -1}}, js.sets)
	for _, r := range slices.Backward(a.runs) {
		for _, j := range js.byEnd[r.end] {
			start := max(r.start, j.start)
			meetings[j.set] = Meeting{r.place + start - r.start, j.place + start - j.start}
		}
	}
	return meetings
}
