package contingency

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// This file screens every branch against the named contingencies, at one set of flows.

// A namedFlow is what a Flow keeps of one region for the named contingencies.
type namedFlow struct {
	*exposure
	flows []carried // by target
}

// namedFlows has every region's.
func (f *Flow) namedFlows() []namedFlow {
	all := make([]namedFlow, len(f.mw))
	f.c.EachRegion(func(i int) {
		v, patchFlows := &f.c.views[i], f.carried(i)
		x := f.c.named.sources[i].exposure()
		all[i] = namedFlow{x, make([]carried, len(x.targets))}
		for at, t := range x.targets {
			flow := x.flow(v, patchFlows, at)
			if t.index < 0 && f.Published {
				flow = carried{mw: flow.publishedMW()}
			}
			all[i].flows[at] = flow
		}
	})
	for _, known := range f.hidden {
		if at, found := all[known.regionIndex].at[known.line]; found {
			all[known.regionIndex].flows[at].mw = known.mw
		}
	}
	return all
}

// A hiddenFlow is that of a line which the boundary cannot move.
type hiddenFlow struct {
	regionIndex, line int
	mw                float64
}

// A namedScreening is the named contingencies' share of Flow.Screen. It is nil in a pool that has none.
type namedScreening struct {
	*Flow
	flows []namedFlow
	roll  *roll                   // of the guarded faults whose flows are known
	event func(number int) *event // one of those, or nil
	// floorsMW has, for each branch that a patch owns, the flow below which single outages are worse. The near lists serve only above it.
	floorsMW [][]float64
}

// beginNamed has each region's strongest outage, which is NaN if it has none, allow for its parts.
func (f *Flow) beginNamed(topsMW []float32) *namedScreening {
	if len(f.c.named.all) == 0 {
		return nil
	}
	s := &namedScreening{Flow: f, flows: f.namedFlows()}
	events := make([]*event, len(f.c.named.all))
	dense.InRuns(len(events), eventNs, func(from, to int) {
		for i, fault := range f.c.named.all[from:to] {
			if fault != nil && fault.fate == guarded {
				if e := fault.at(func(k *lost) float64 { return s.flows[k.branch.regionIndex].on(k.Branch).mw }); !math.IsNaN(e.sizeMW) {
					events[from+i] = e
				}
			}
		}
	})
	s.roll = newRoll(slices.DeleteFunc(slices.Clone(events), func(e *event) bool { return e == nil }), len(topsMW))
	s.roll.grownMW, s.event = f.c.named.countNamedGrowth(events), func(number int) *event { return events[number-1] }
	for j := range topsMW {
		s.floorsMW = append(s.floorsMW, slices.Repeat([]float64{math.Inf(1)}, len(f.c.patches[j].watches)))
		for k := range kinds {
			if top := s.roll.topsMW[k][j]; top > 0 && !(topsMW[j] >= top) {
				topsMW[j] = top
			}
		}
	}
	return s
}

func (s *namedScreening) setFloor(at place, mw float64) {
	if s != nil {
		s.floorsMW[at.regionIndex][at.index] = mw
	}
}

// finish returns each region's findings.
func (s *namedScreening) finish() [][]Finding {
	if s == nil {
		return nil
	}
	found := make([][]Finding, len(s.flows))
	s.c.EachRegion(func(i int) { found[i] = s.screenRegion(i) })
	return found
}

func (n namedFlow) on(branch int) carried { return n.flows[n.at[branch]] }

// screenRegion returns the worst named contingencies for each branch that the region at an index owns.
func (f *namedScreening) screenRegion(regionIndex int) (found []Finding) {
	n, floorsMW := f.flows[regionIndex], f.floorsMW[regionIndex]
	v, worsts, seen := &f.c.views[n.regionIndex], map[int]*worst{}, map[[2]int]bool{}
	s := search{exposure: n.exposure, flowsMW: make([]float64, len(n.targets)), floorsMW: make([]float64, len(n.targets))}
	begin := func(at int) (worst, float64) {
		return f.worstFor(f.c.patches[regionIndex], n.targets[at].id, n.ratingMW(v, at), math.Abs(s.flowsMW[at]))
	}
	for at, t := range n.targets {
		s.flowsMW[at], s.floorsMW[at] = n.flows[at].mw, math.Inf(1)
		if t.index >= 0 && t.index < len(floorsMW) {
			s.floorsMW[at] = floorsMW[t.index]
		} else if w, rateMW := begin(at); t.index < 0 && rateMW > 0 {
			s.floorsMW[at] = w.floorMW
		}
	}
	s.visit = func(at int, e *event) {
		pair, real := n.pair(v, at, e.fault)
		if !real || seen[[2]int{at, e.number}] {
			return
		}
		seen[[2]int{at, e.number}] = true
		if worsts[at] == nil {
			w, _ := begin(at)
			w.floorMW, worsts[at] = s.floorsMW[at], &w
		}
		worsts[at].note(pair.Outage, pair.Factor, n.afterMW(at, e, s.flowsMW[at]))
		s.floorsMW[at] = worsts[at].floorMW
	}
	n.shortlists[1] = s.listing(f.roll, f.event)
	if !f.Published {
		n.shortlists[0] = n.shortlists[1]
	}
	for _, at := range slices.Sorted(maps.Keys(worsts)) {
		found = append(found, worsts[at].findings(n.ratingMW(v, at))...)
	}
	return found
}

// flowMW is that of a real pair.
func (s *namedScreening) flowMW(pair Pair) (mw float64) {
	for _, share := range append(pair.Shares, Share{pair.Regions[0], pair.Line, 1}) {
		i, _ := s.c.skeleton.Index(share.Region)
		mw += share.Factor * s.flows[i].on(share.Branch).mw
	}
	return mw
}
