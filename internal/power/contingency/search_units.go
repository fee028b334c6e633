package contingency

import (
	"cmp"
	"math"
	"slices"
)

// This file is the part of a search that takes the events which lose units, and reach a target from other regions.

// A rise is the share of their capacities by which an event has the survivors in one island rise.
type rise struct {
	share float64
	*event
}

// An islandRoll has the events that lose a unit in one island.
type islandRoll struct {
	rises      []rise  // ascending
	leastMW    float64 // the least capacity that survives one
	greatestMW float64 // of their sizes
}

// addRises takes a bounded event that loses units.
func (r *roll) addRises(e *event) {
	r.fleet, r.withUnits = e.fleet, append(r.withUnits, e)
	for g, u := range e.units {
		island := r.islands[u.island]
		if island == nil {
			island = &islandRoll{leastMW: math.Inf(1)}
			r.islands[u.island] = island
		}
		if last := len(island.rises) - 1; last < 0 || island.rises[last].event != e {
			island.rises = append(island.rises, rise{e.risen[g], e})
		}
		island.leastMW, island.greatestMW = min(island.leastMW, u.survivingMW), max(island.greatestMW, e.sizeMW)
	}
}

func (r *islandRoll) sort() {
	slices.SortFunc(r.rises, func(a, b rise) int { return cmp.Or(cmp.Compare(a.share, b.share), a.number-b.number) })
}

// unitsAfar searches every target.
func (s *search) unitsAfar(r *roll) {
	for at := range s.targets {
		if !math.IsInf(s.floorsMW[at], 1) && !s.hasTerms(at) {
			s.byPickup(at, r)
		}
	}
	for k := producers; k < kinds; k++ {
		sieve := s.unitSieve(r.topsMW[k])
		if sieve == nil {
			continue
		}
		s.fleetMW(r.fleet) // which the scouts then only read
		s.eachTarget(func(s *scout, at int) {
			if !s.hasTerms(at) {
				return
			}
			for l := range sieve(s.targets[at].index, s.fleetShare(at, r.fleet), s.roomMW(at)) {
				s.byLever(at, l, r.byRegion[k][l.regionIndex])
			}
		})
	}
}

// byPickup searches a line that has no terms. An event elsewhere moves it by its rise times the fleet's flow, so
// the worst events are at the two ends of its island's list.
func (s *search) byPickup(at int, r *roll) {
	fleetMW := s.fleetMW(r.fleet)[at]
	island := r.islands[s.islands[at]]
	moved := island != nil && !within(noFactor/2*island.leastMW, fleetMW)
	if s.roomMW(at) < 0 { // of the events that leave it alone, the first stands for all
		leavesAlone := func(e *event) bool {
			return e.partOf(s.regionIndex) == nil && !(moved && e.losesIn(s.islands[at]))
		}
		if first := slices.IndexFunc(r.withUnits, leavesAlone); first >= 0 {
			s.visit(at, r.withUnits[first])
		}
	}
	if !moved {
		return
	}
	afterMW := func(r rise) float64 { return math.Abs(s.flowsMW[at] + r.share*fleetMW) }
	doubtMW := (10*noFactor)*island.greatestMW + sameMW*(1+math.Abs(s.flowsMW[at]))
	for left := island.rises; len(left) > 0; {
		worst := left[0]
		if last := left[len(left)-1]; afterMW(last) > afterMW(worst) {
			worst, left = last, left[:len(left)-1]
		} else {
			left = left[1:]
		}
		if afterMW(worst)+doubtMW <= s.floorsMW[at] {
			return
		}
		s.visit(at, worst.event)
	}
}

func (f *fault) losesIn(island int) bool {
	return slices.ContainsFunc(f.units, func(u lostUnit) bool { return u.island == island })
}

// byLever is fromAfar for some events of one kind that lose units.
func (s *scout) byLever(at int, l lever, events []*event) {
	var shares []float64
	flowMW, stale := s.flowsMW[at], -1.0
	if !s.isTie(at) && l.regionIndex == s.regionIndex {
		return
	}
	up, down := l.swings(events[0].kind, replicatedLevelDoubt)
	for _, e := range events {
		if max(up*e.strengthMW+flowMW, down*e.strengthMW-flowMW) <= s.floorsMW[at] {
			return
		}
		if !s.isTie(at) && e.partOf(s.regionIndex) != nil {
			continue
		}
		if stale < 0 {
			shares, stale = s.portShares(s.targets[at].index, l.regionIndex)
		}
		movedMW := e.movedBy(l.regionIndex, shares)
		for g, u := range e.units {
			if k := len(e.opened) + g; e.members[k].branch.regionIndex == l.regionIndex {
				// Stale shares are bounded only in their differences, so the level takes the place of the hub's.
				movedMW += e.sentMW[k] * (l.level - shares[0])
				if u.island == s.islands[at] {
					movedMW -= e.sentMW[k] * l.share
				}
			}
		}
		doubt, _ := lever{reach: stale, level: l.level, share: l.level}.swings(anyUnits, replicatedLevelDoubt)
		s.note(at, e, math.Abs(flowMW+float64(len(e.parts))*movedMW)+doubt*e.strengthMW+signedMW)
	}
}
