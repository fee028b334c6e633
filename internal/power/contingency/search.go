package contingency

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// This file searches a region's branches for the named contingencies that may fill them.

// A search visits each pair of a target and an event that may take its flow above its floor, and some others.
type search struct {
	*exposure
	flowsMW, floorsMW []float64 // by target; a visit may raise its own floor
	visit             func(at int, e *event)
}

func (s *search) roomMW(at int) float64 { return s.floorsMW[at] - math.Abs(s.flowsMW[at]) }

// A roll is some events, as a search takes them. Each list is ascending unless it says otherwise.
type roll struct {
	unbounded []*event // those that are felt everywhere
	all       []*event // the others that lose only branches
	withUnits []*event // the rest
	splitting []*event // those among all that have lifts
	// byRegion has those of the last two in which each region has a part, the strongest first, and topsMW that strength.
	byRegion [kinds][][]*event
	topsMW   [kinds][]float32
	regions  []int // that have any which loses only branches

	grownMW []float32 // nil unless the events are a set that a replica has counted: see screen_sighting.go

	fleet   *fleet
	islands map[int]*islandRoll
}

func newRoll(events []*event, regions int) *roll {
	r := &roll{islands: map[int]*islandRoll{}}
	for k := range kinds {
		r.byRegion[k], r.topsMW[k] = make([][]*event, regions), make([]float32, regions)
	}
	for _, e := range events {
		switch {
		case e.feltEverywhere():
			r.unbounded = append(r.unbounded, e)
			continue
		case e.kind == branchesOnly:
			r.all = append(r.all, e)
			if e.splits() {
				r.splitting = append(r.splitting, e)
			}
		default:
			r.addRises(e)
		}
		for i := range e.parts {
			list := &r.byRegion[e.kind][e.parts[i].Index]
			*list = append(*list, e)
		}
	}
	for k := range kinds {
		for j, list := range r.byRegion[k] {
			if len(list) == 0 {
				continue
			}
			slices.SortFunc(list, strongerFirst)
			r.topsMW[k][j] = topOf(list[0].strengthMW)
			if k == branchesOnly {
				r.regions = append(r.regions, j)
			}
		}
	}
	for _, island := range r.islands {
		island.sort()
	}
	return r
}

func strongerFirst(a, b *event) int {
	if a.strengthMW != b.strengthMW {
		return cmp.Compare(b.strengthMW, a.strengthMW)
	}
	return a.number - b.number
}

func (s *search) run(r *roll) {
	s.byColumns(r.unbounded)
	if len(r.all) > 0 {
		s.atHome(r.byRegion[branchesOnly][s.regionIndex])
		if s.sweepsAll() {
			s.atHome(slices.DeleteFunc(slices.Clone(r.all), func(e *event) bool { return e.partOf(s.regionIndex) != nil }))
		}
		s.atKnots(r.splitting)
		s.branchesAfar(r)
	}
	if len(r.withUnits) > 0 {
		s.atHome(slices.Concat(r.byRegion[producers][s.regionIndex], r.byRegion[anyUnits][s.regionIndex]))
		s.unitsAfar(r)
	}
}

// sweepsAll reports whether the region's plain lines are swept for other regions' events too. An agent is
// shown few of those, and has no list of the regions that are near to each line.
func (s *search) sweepsAll() bool { return s.reach != nil && s.inside != nil }

// A sighted pair is one that an estimate has not ruled out.
type sighted struct {
	at int
	*event
	mostMW float64 // that the target may carry
}

// visitSighted takes each target's worst first, and passes over each pair that the visits before it have ruled out.
func (s *search) visitSighted(runs [][]sighted) {
	all := slices.DeleteFunc(slices.Concat(runs...), s.rulesOut)
	slices.SortStableFunc(all, func(a, b sighted) int { return cmp.Or(a.at-b.at, cmp.Compare(b.mostMW, a.mostMW)) })
	var likely []meeting
	for i, pair := range all {
		if i < newPerLine || all[i-newPerLine].at != pair.at {
			likely = append(likely, meeting{pair.at, pair.fault})
		}
	}
	s.prepare(likely)
	for _, pair := range all {
		if !s.rulesOut(pair) {
			s.visit(pair.at, pair.event)
		}
	}
}

func (s *search) rulesOut(pair sighted) bool { return pair.mostMW <= s.floorsMW[pair.at] }

// A scout estimates the pairs of some targets, beside other scouts. So it changes nothing of its search.
type scout struct {
	*search
	shares, byPort []float64 // scratch
	found          []sighted
}

// note takes a pair, and the most that its target may carry.
func (s *scout) note(at int, e *event, mostMW float64) {
	if !(mostMW <= s.floorsMW[at]) {
		s.found = append(s.found, sighted{at, e, mostMW})
	}
}

// eachTarget has scouts look at all that have a floor, and visits what they find. A large region takes several cores.
func (s *search) eachTarget(look func(s *scout, at int)) {
	const targetNs, atOnce = 2000, 2048 // the second bounds the pairs that wait for a visit
	for first := 0; first < len(s.targets); first += atOnce {
		s.visitSighted(dense.MapRuns(min(atOnce, len(s.targets)-first), targetNs, func(from, to int) []sighted {
			shares, giveBack := s.skeleton.borrow()
			defer giveBack()
			scout := &scout{search: s, shares: shares}
			for at := first + from; at < first+to; at++ {
				if !math.IsInf(s.floorsMW[at], 1) {
					look(scout, at)
				}
			}
			return scout.found
		}))
	}
}

// branchesAfar searches every target, for the events that lose only branches and reach it through the skeleton.
func (s *search) branchesAfar(r *roll) {
	away := slices.IndexFunc(r.all, func(e *event) bool { return e.partOf(s.regionIndex) == nil })
	s.eachTarget(func(s *scout, at int) {
		first := away // of those that leave the target alone, which stands for them all
		switch t := s.targets[at]; {
		case t.index >= 0 && !s.branches[t.index].unmoved():
			if !s.sweepsAll() || s.isTie(at) || s.branches[t.index].needsFineParts() {
				s.fromAllAfar(at, r)
			}
			return
		case s.roomMW(at) >= 0:
			return
		case !s.coupled(at):
			first = slices.IndexFunc(r.all, func(e *event) bool { return !e.opens(t.id) })
		}
		if first >= 0 {
			s.note(at, r.all[first], math.Inf(1))
		}
	})
}

// fromAllAfar takes the shorter list: an agent is shown the events of few regions, and few are near to one of a replica's branches.
func (s *scout) fromAllAfar(at int, r *roll) {
	if s.reach == nil {
		s.aide.afar(s, at, r)
		return
	}
	for _, j := range r.regions {
		s.fromAfar(at, j, float64(s.reach[s.targets[at].index][j]), r.byRegion[branchesOnly][j])
	}
}

// fromAfar searches one target, for the events that have a part in the region at an index, and reach it only through the skeleton.
// If none of an event's parts moves the target by its share of the room, then all together do not fill it.
// It returns the most that any part may move the target, times the number of its event's parts.
func (s *scout) fromAfar(at, regionIndex int, reach float64, events []*event) (mostMW float64) {
	var shares []float64
	stale, roomMW, isLine := -1.0, s.roomMW(at), !s.isTie(at)
	if isLine && regionIndex == s.regionIndex {
		return 0
	}
	for _, e := range events {
		if restMW := reach * e.strengthMW; restMW <= lookShare*roomMW {
			return max(mostMW, restMW)
		}
		if isLine && e.partOf(s.regionIndex) != nil {
			continue
		}
		if stale < 0 {
			shares, stale = s.portShares(s.targets[at].index, regionIndex)
		}
		movedMW, doubtMW := float64(len(e.parts))*e.movedBy(regionIndex, shares), (stale+noFactor)*e.strengthMW+signedMW
		s.note(at, e, math.Abs(s.flowsMW[at]+movedMW)+doubtMW)
		mostMW = max(mostMW, math.Abs(movedMW)+doubtMW)
	}
	return mostMW
}

// lookShare is how much of a line's room is left to the outages that a look passes over. The rest is for their growth.
const lookShare = 0.8

// portShares is fill for a caller that wants them by port, and can use stale ones. It must not modify them.
func (s *scout) portShares(i, regionIndex int) (byPort []float64, stale float64) {
	if byPort, stale := s.keptShares(i, regionIndex); byPort != nil {
		return byPort, stale
	}
	stale, s.byPort = s.fill(s.shares, i, regionIndex, true), s.byPort[:0]
	for _, bus := range s.skeleton.ports[regionIndex] {
		s.byPort = append(s.byPort, s.shares[bus])
	}
	return s.byPort, stale
}
