package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// This file decides what becomes of a named contingency. The mathematics is in trip.go.

// A Fate is what a dispatch makes of a named contingency that has a branch in service.
type Fate = byte

// These are counted as the fields of a Count.
const (
	guarded Fate = iota
	skipped
	singular
)

// A fault is a named contingency in one network.
type fault struct {
	number int
	parts  []Part // ascending by index
	fate   Fate
	*trip  // nil if it is skipped
	fleet  *fleet
	units  []lostUnit // by lead
	// magnified says that its pairs are kept, but that it does not count as checked: see MostFactor.
	magnified bool
}

// newFault takes valid parts, each region's holding's busy buses, and the pool's fleet. last is the same contingency as it was before, or nil.
func (s *Skeleton) newFault(number int, under grid.Contingencies, parts []Part, busy []Bitmap, all *fleet, last *fault) *fault {
	f := &fault{number: number, parts: parts, fate: skipped, fleet: all}
	named := under.Named[number-1]
	var members, leads []lost
	for _, id := range named.Members() {
		for i, part := range parts {
			at := slices.IndexFunc(part.Members, func(m Member) bool { return m.Branch == id && part.inService(m) })
			if at < 0 {
				continue
			}
			k := lost{&part.Members[at], i, at, s.tieOrBlank(part.Index, id), nil}
			if grid.IsLead(id) {
				leads = append(leads, k)
			} else {
				members = append(members, k)
			}
		}
	}
	var graph Graph
	if len(members) > 0 {
		graph = s.graphAround(parts, members, busy)
	}
	places, whole := graph.Open()
	if !whole || !f.loseUnits(leads) {
		return f
	}
	var opened []lost
	for _, at := range places {
		opened = append(opened, members[at])
	}
	before := last.tripIfAny()
	f.trip, f.fate = before, guarded
	members = append(opened, leads...)
	if before == nil || before.skeleton != s || !slices.EqualFunc(before.members, members, lost.same) {
		f.trip = s.newTrip(members, len(opened))
	}
	if !f.regular {
		f.fate = singular
		return f
	}
	f.moveOpened()
	return f
}

// vetted has a new fault's fate allow for what it does to the ties, which may take solves on the whole skeleton. The replicas
// and the regions that have a part do so. Any other is shown only what those have found to be guarded.
// longestTie is no less than the length of any tie's trail. It only spares work.
func (f *fault) vetted(longestTie float64) *fault {
	if f.fate == guarded {
		f.vetting.Do(func() { f.onTies = f.tieFactor(longestTie) })
		f.magnified = !within(MostFactor, f.onTies)
		if !within(maxFactor, f.onTies) {
			f.fate = singular
		}
	}
	return f
}

// tieOrBlank returns one of the closed ties that the region at an index owns, or else a branch that has only that index.
func (s *Skeleton) tieOrBlank(regionIndex, id int) branch {
	if i, found := slices.BinarySearchFunc(s.ties[regionIndex], id, func(t branch, id int) int { return t.id - id }); found {
		return s.ties[regionIndex][i]
	}
	return branch{regionIndex: regionIndex}
}

// partOf returns that of the region at an index, or nil.
func (f *fault) partOf(regionIndex int) *Part {
	for i := range f.parts {
		if f.parts[i].Index == regionIndex {
			return &f.parts[i]
		}
	}
	return nil
}

// countIn adds the fault to the count of the region at an index, if that is the first which has a part.
func (f *fault) countIn(n *Count, regionIndex int) {
	if f.parts[0].Index != regionIndex {
		return
	}
	switch {
	case f.fate == skipped:
		n.Skipped++
	case f.fate == singular, f.doubted, f.magnified:
		n.Singular++
	default:
		n.Checked++
	}
}

// WithNamed adds a region's count of named contingencies to that of its single ones.
func (n Count) WithNamed(named Count) Count {
	return n.plus(named)
}

func (f *fault) tripIfAny() *trip {
	if f == nil {
		return nil
	}
	return f.trip
}
