package contingency

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// This file describes the pairs of a round, and keeps those that the screener holds.

// describe works out a pair that is not a region's own, and reports whether it is a real one.
func (c *Screener) describe(n Name) (pair Pair, real bool) {
	if grid.IsNamed(n.Outage) {
		return c.describeNamed(n)
	}
	if pair, real := c.describeHeld(n); real {
		return pair, true
	}
	at, found := c.places[n.Line]
	lostAt, lostFound := c.places[n.Outage]
	if !found || !lostFound || at == lostAt {
		return pair, false
	}
	line, lost, p := c.branch(at), c.branch(lostAt), c.patches[at.regionIndex]
	if ownRegions := !line.tie && (line.unmoved() || !lost.outside(at.regionIndex)); ownRegions {
		return pair, false
	}
	pair = Pair{Name: n, Regions: [2]int{p.region(), c.patches[lostAt.regionIndex].region()}, RateMW: p.rateMW(&c.views[at.regionIndex], at.index)}
	if !line.unmoved() {
		pair.Factor = lost.lodf(p.through(line, lost))
	}
	return pair, pair.RateMW > 0 && lost.gain != 0 && within(maxFactor, pair.Factor)
}

// list works out the pairs in the regions' notes and those of some others that are real, in order.
func (c *Screener) list(others []Name) []Pair {
	var noted []place
	for regionIndex := range c.patches {
		for i := range c.views[regionIndex].Pairs {
			noted = append(noted, place{regionIndex, i})
		}
	}
	pairs := make([]Pair, len(noted)+len(others)) // one that is not real stays blank
	dense.InRuns(len(noted), pairNs, func(from, to int) {
		for i := from; i < to; i++ {
			at := noted[i]
			v := &c.views[at.regionIndex]
			if pair, _, real := c.patches[at.regionIndex].ownPair(v, v.Pairs[at.index], c.Elsewhere(at.regionIndex)); real {
				pairs[i] = pair
			}
		}
	})
	c.eachName(others, func(i int) {
		if pair, real := c.describe(others[i]); real {
			pairs[len(noted)+i] = pair
		}
	})
	return FirstOfEach(slices.DeleteFunc(pairs, func(p Pair) bool { return p.Line == 0 }))
}

// pairNs is about how long it takes to describe a pair.
const pairNs = 300

// eachName calls do for the index of each, on several cores. A named contingency's factors are worked
// out on first need, and kept with the line's region. So those of one region take turns.
func (c *Screener) eachName(names []Name, do func(i int)) {
	dense.InRuns(len(names), pairNs, func(from, to int) {
		for i := from; i < to; i++ {
			if !grid.IsNamed(names[i].Outage) {
				do(i)
			}
		}
	})
	byRegion := make([][]int, len(c.patches))
	for i, n := range names {
		if grid.IsNamed(n.Outage) {
			j := c.named.regionOf[n.Line] // a line that none has is no pair's, and any region will do
			byRegion[j] = append(byRegion[j], i)
		}
	}
	if !slices.ContainsFunc(byRegion, func(some []int) bool { return some != nil }) {
		return
	}
	c.EachRegion(func(j int) {
		c.prepareNamed(j, names, byRegion[j])
		for _, i := range byRegion[j] {
			do(i)
		}
	})
}

// prepareNamed takes the places of some names whose lines may be those of the region at an index.
func (c *Screener) prepareNamed(regionIndex int, names []Name, places []int) {
	var pairs []meeting
	var x *exposure
	for _, i := range places {
		if f := c.guardedFault(names[i].Outage); f != nil {
			x = c.named.sources[regionIndex].exposure()
			if at, found := x.at[names[i].Line]; found {
				pairs = append(pairs, meeting{at, f})
			}
		}
	}
	if x != nil {
		x.prepare(pairs)
	}
}

// Describe works out the pairs in the regions' notes, and those of some others that are real, in order. The caller sets Metered.
func (c *Screener) Describe(others []Name) []Pair {
	pairs := c.list(others)
	return pairs[:min(len(pairs), MaxPairs)]
}

// Pairs is Describe for those that the screener holds.
func (c *Screener) Pairs() []Pair { return c.Describe(thin(c.held)) }

// TakeWork returns about how many nanoseconds of one core the screener has worked since the last call. It is
// the same on every machine.
func (c *Screener) TakeWork() (ns int) {
	ns, c.workNs = c.workNs, 0
	return ns
}

// Real reports whether a pair that is not a region's own is a limit in this network.
func (c *Screener) Real(n Name) bool {
	_, real := c.describe(n)
	return real
}

// Vouch calls doubt with each of a round's valid pairs that is not real, or has another factor or rating
// than its regions signed for. off is how far its factor is from the true one, if that is all.
//
// Every processor works out the same bits for a factor, so none is allowed any rounding. A leader could
// use an allowance to loosen one of two twins.
func (c *Screener) Vouch(pairs []Pair, doubt func(p Pair, off float64)) {
	names := make([]Name, len(pairs))
	for i, p := range pairs {
		names[i] = p.Name
	}
	want := c.list(names)
	for _, p := range pairs {
		switch at, real := slices.BinarySearchFunc(want, p.Name, Pair.Compare); {
		case !real:
			doubt(p, 1)
		case p.Regions != want[at].Regions || p.RateMW != want[at].RateMW || !slices.Equal(p.Shares, want[at].Shares):
			doubt(p, math.Inf(1))
		case p.Factor != want[at].Factor:
			doubt(p, math.Abs(p.Factor-want[at].Factor))
		}
	}
}

// Hold takes up a pair, and reports whether it is new. If its line comes to have too many, the
// fullest stay, and a priced one counts as fuller than any other.
func (c *Screener) Hold(n Name, priced bool) bool {
	loading, known := c.held[n]
	if known && (!priced || math.IsInf(loading, 1)) || !c.Real(n) {
		return false
	}
	if c.held == nil {
		c.held = map[Name]float64{}
	}
	c.held[n] = math.MaxFloat64
	if priced {
		c.held[n] = math.Inf(1)
	}
	return !known
}

// Carry begins an interval. It lets go of the pairs that were not nearly full when the last one ended.
func (c *Screener) Carry() {
	maps.DeleteFunc(c.held, func(_ Name, loading float64) bool { return !(loading >= nearlyFull) })
}

// describeHeld works out a pair that would be an absent region's own.
func (c *Screener) describeHeld(n Name) (pair Pair, real bool) {
	regionIndex, held := c.heldLines[n.Line]
	if !held {
		return pair, false
	}
	p, v := c.patches[regionIndex], &c.views[regionIndex]
	own, ok := p.survey.inside.heldPair(v, n)
	if !ok || p.survey.Skips(n) {
		return pair, false
	}
	pair, _, real = p.ownPair(v, own, c.Elsewhere(regionIndex))
	return pair, real && pair.Name == n
}

// Evidence prepares that of a pair, whether or not it is real.
func (c *Screener) Evidence(n Name) *Evidence {
	e := &Evidence{Name: n}
	for i, id := range [2]int{n.Line, n.Outage} {
		if at, found := c.places[id]; found {
			e.Regions[i], e.Along[i] = c.patches[at.regionIndex].region(), c.skeleton.along(c.branch(at))
		}
	}
	return e
}
