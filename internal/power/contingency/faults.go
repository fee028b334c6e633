package contingency

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// The replicas hold every region's network, so they screen every line against the named contingencies. A region
// adds nothing to the rounds but its idle buses, and the flows that its sheet leaves out.

// faults are a screener's named contingencies.
type faults struct {
	sources  []source // by region
	holdings []holding
	busy     []Bitmap
	fleet    *Fleet // nil unless the pool may lose a unit
	solved   *fleet // the same
	remnants []Fleet
	all      []*fault    // from number 1; nil for one that has no branch in service
	counts   []Count     // by region
	last     []*event    // by number: see countNamedGrowth
	grownMW  []float32   // by region, likewise
	regionOf map[int]int // the index of the one that owns each branch
}

// A source is what a holding was made from.
type source struct {
	patch      *Patch
	inside     *Inside
	idle       Bitmap
	terminals  []int
	capacities Capacities
}

func (s source) exposure() *exposure { return s.patch.exposedTo(s.inside, s.capacities) }

// faultNs is the time that it takes to work out a fault afresh, and to screen for it once.
const faultNs = 60_000

// tripNs is about how long the trails of a fault's members take, in the region at an index.
func (s *Skeleton) tripNs(regionIndex int) int {
	return len(s.ports[regionIndex]) * s.trails[regionIndex]().Length
}

// eventNs is the time that it takes to put a fault at some flows.
const eventNs = 1000

// useNamed follows Use. It works only if a network, the idle buses or the capacities have changed.
func (c *Screener) useNamed() {
	list, n := c.contingencies.Named, &c.named
	if len(list) == 0 {
		return
	}
	if n.all == nil {
		regions := len(c.patches)
		*n = faults{sources: make([]source, regions), holdings: make([]holding, regions), all: make([]*fault, len(list))}
	}
	changed, switched := make([]bool, len(c.patches)), make([]bool, len(c.patches))
	c.EachRegion(func(i int) {
		v := &c.views[i]
		was, is := n.sources[i], source{c.patches[i], v.network(c.contingencies), v.Idle, v.Terminals, v.Capacities}
		sameInputs := bytes.Equal(was.idle, is.idle) && slices.Equal(was.terminals, is.terminals) && slices.Equal(was.capacities, is.capacities)
		changed[i] = was.patch != is.patch || was.inside != is.inside || !sameInputs
		if changed[i] {
			n.sources[i], n.holdings[i] = is, is.patch.holdingOf(v)
			switched[i] = was.patch != is.patch || was.inside != is.inside
			is.exposure()
		}
	})
	if slices.Contains(switched, true) {
		n.findOwners(len(c.places))
	}
	if slices.Contains(changed, true) {
		c.findFaults()
	}
}

// findOwners is told about how many branches there are. If liars give several one number, the first region has it.
func (n *faults) findOwners(branches int) {
	n.regionOf = make(map[int]int, 2*branches)
	for i, s := range slices.Backward(n.sources) {
		for _, t := range s.exposure().targets {
			if t.index < 0 || s.patch.owns(t.index) {
				n.regionOf[t.id] = i
			}
		}
	}
}

func (c *Screener) findFaults() {
	n := &c.named
	parts, before := make([][]Part, len(n.all)), slices.Clone(n.all)
	n.busy, n.counts = nil, make([]Count, len(c.patches))
	if c.contingencies.LosesGens() {
		n.fleet = c.skeleton.solveFleet(func(i int) []float64 { return n.holdings[i].capacitiesMW })
	}
	fleet := c.skeleton.fleetOf(n.fleet)
	if fleet != nil {
		spread(len(n.sources), func(i int) { n.sources[i].exposure().fleetMW(fleet) })
	}
	var hubs []int
	for i, h := range n.holdings {
		x, isHub := n.sources[i].exposure(), false
		for _, own := range h.parts {
			part := x.pickingUp(own.Part, own.number, fleet)
			parts[own.number-1], isHub = append(parts[own.number-1], part), isHub || len(part.Pickups) > 0
		}
		n.busy = append(n.busy, h.busy)
		if isHub {
			hubs = append(hubs, i)
		}
	}
	n.solved = fleet
	if len(hubs) > 0 {
		c.findLevels(hubs)
	}
	clear(n.all)
	c.briefed = nil
	spread(len(parts), func(i int) {
		if len(parts[i]) > 0 {
			n.all[i] = c.skeleton.newFault(i+1, c.contingencies, parts[i], n.busy, fleet, before[i]).vetted(c.longestTie)
		}
	})
	c.findRemnants(before)
	for i, f := range n.all {
		for _, part := range parts[i] {
			f.countIn(&n.counts[part.Index], part.Index)
		}
		if f.tripIfAny() != before[i].tripIfAny() {
			c.workNs += faultNs
		}
	}
}

func (f *fault) tripIfAny() *trip {
	if f == nil {
		return nil
	}
	return f.trip
}

// CountNamed counts the named contingencies that a dispatch lists under the region at an index.
func (c *Screener) CountNamed(regionIndex int) Count {
	if c.named.counts == nil {
		return Count{}
	}
	return c.named.counts[regionIndex]
}

// guardedFault returns nil unless an outage is a named contingency that is guarded against.
func (c *Screener) guardedFault(outage int) *fault {
	if _, number := grid.SplitOutage(outage); number > 0 && number <= len(c.named.all) {
		if f := c.named.all[number-1]; f != nil && f.fate == guarded {
			return f
		}
	}
	return nil
}

// OnlyOpens reports whether an outage just opens all of its branches, and so splits nothing and loses no unit.
// Its factors then depend on the networks of no other regions than those of its branches, and of the line.
func (c *Screener) OnlyOpens(outage int) bool {
	if !grid.IsNamed(outage) {
		return true
	}
	f := c.guardedFault(outage)
	return f != nil && len(f.opened) == len(c.contingencies.Named[f.number-1].Members())
}

// lostIn lists the branches that an outage of either kind opens.
func (c *Screener) lostIn(outage int) (branches []int) {
	f := c.guardedFault(outage)
	if f == nil {
		return []int{outage}
	}
	for i := range f.opened {
		branches = append(branches, f.opened[i].Branch)
	}
	return branches
}

func (c *Screener) describeNamed(n Name) (pair Pair, real bool) {
	f := c.guardedFault(n.Outage)
	if f == nil {
		return pair, false
	}
	i, found := c.named.regionOf[n.Line]
	if !found {
		return pair, false
	}
	x := c.named.sources[i].exposure()
	pair, real = x.pair(&c.views[i], x.at[n.Line], f)
	pair.Name = n
	return pair, real
}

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
		return f.worstFor(n.Patch, n.targets[at].id, n.ratingMW(v, at), math.Abs(s.flowsMW[at]))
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
