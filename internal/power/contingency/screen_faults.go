package contingency

import (
	"bytes"
	"slices"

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
	patch      *watched
	inside     *Inside
	idle       Bitmap
	terminals  []int
	capacities Capacities
}

func (s source) exposure() *exposure { return s.patch.exposedTo(s.inside, s.capacities) }

// faultNs is the time that it takes to work out a fault afresh, and to screen for it once.
const faultNs = 60_000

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

// findRemnants works out again each fault that needs one. It takes the faults as they were in the last use.
func (c *Screener) findRemnants(before []*fault) {
	n := &c.named
	n.remnants = nil
	for i, f := range n.all {
		if !f.needsRemnant() {
			continue
		}
		remnant := c.skeleton.solveFleet(func(j int) []float64 { return n.sources[j].exposure().remnantMW(f.number) })
		remnant.Without = f.number
		fleet, parts := c.skeleton.fleetOf(remnant), slices.Clone(f.parts)
		for k, part := range parts {
			parts[k] = n.sources[part.Index].exposure().pickingUp(n.holdings[part.Index].part(f.number), f.number, fleet)
		}
		n.remnants = append(n.remnants, *remnant)
		n.all[i] = c.skeleton.newFault(f.number, c.contingencies, parts, n.busy, fleet, before[i]).vetted(c.longestTie)
		c.workNs += faultNs
	}
}
