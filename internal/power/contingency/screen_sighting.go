package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// Nearly every look at a near region finds nothing, and the next screening has nearly the same flows. So each entry of a near list
// remembers the most that the region's outages moved its line. Since then, that can have risen only by the line's reach times the
// growth of their strengths. A look is spared only if it would find nothing, so no finding depends on what is remembered.

// A sighting is what a line's last look at a region found. It is zero if there has been none on this network.
type sighting struct {
	movedMW float32
	grownMW float32 // the region's count of that, then
}

func sightingOf(movedMW float64, grownMW float32) sighting { return sighting{topOf(movedMW), grownMW} }

// spares reports whether a sighting shows that no outage of a region, into which its line has some reach, can use up some room.
func (s sighting) spares(reach, roomMW, grownMW float32) bool {
	const rounding = 1 + 1e-5
	return s.movedMW != 0 && rounding*(s.movedMW+float32(reach*abs32(grownMW-s.grownMW))) <= roomMW
}

// countGrowth adds to a region's count the most that any of its outages has grown in strength since the last screening.
func (c *Screener) countGrowth(regionIndex int, outages []ranked) {
	p, mostMW := c.patches[regionIndex], 0.0
	before, now := p.strengthsMW, make([]float64, len(p.branches))
	if before == nil {
		before = make([]float64, len(now))
	}
	for _, k := range outages {
		mostMW, now[k.index] = max(mostMW, k.strengthMW-before[k.index]), k.strengthMW
	}
	p.strengthsMW = now
	c.grownMW[regionIndex] = grown(c.grownMW[regionIndex], mostMW)
}

// grown rounds up, so that no growth is lost in a count that is already large.
func grown(countMW float32, byMW float64) float32 {
	if byMW == 0 {
		return countMW
	}
	return math.Nextafter32(countMW+topOf(byMW), float32(math.Inf(1)))
}

// The named contingencies have sightings too. A contingency's inflow changes its shape as well as its strength, so
// their count grows by the most that the change of any inflow transfers. Every set of events is one more step of that
// count. So two sets differ by no more than their counts do, whichever came first.

// countNamedGrowth takes one more set of events, by number, and returns each region's count. An event may be nil.
func (n *faults) countNamedGrowth(events []*event) []float32 {
	if n.last == nil {
		n.last, n.grownMW = make([]*event, len(n.all)), make([]float32, len(n.sources))
	}
	grownMW := slices.Clone(n.grownMW)
	byRun := dense.MapRuns(len(events), eventNs/4, func(from, to int) []float64 {
		mostMW := make([]float64, len(grownMW))
		for i, e := range events[from:to] {
			for part := 0; e != nil && part < len(e.parts); part++ {
				j := e.parts[part].Index
				mostMW[j] = max(mostMW[j], e.changeMW(n.last[from+i], part))
			}
		}
		return mostMW
	})
	for j := range grownMW {
		mostMW := 0.0
		for _, run := range byRun {
			mostMW = max(mostMW, run[j])
		}
		grownMW[j] = grown(grownMW[j], mostMW)
	}
	n.last, n.grownMW = events, grownMW
	return grownMW
}

// changeMW is the strength of the difference between one of an event's inflows and that of an earlier one, which may be nil.
// It is 0 for an event that has no sightings.
func (e *event) changeMW(before *event, part int) float64 {
	const rounding = 1e-6
	samePlace := func(a, b Part) bool { return a.Index == b.Index }
	switch {
	case e.kind != branchesOnly || e.feltEverywhere():
		return 0
	case before == nil || before.trip != e.trip || !slices.EqualFunc(before.parts, e.parts, samePlace):
		return e.strengthMW
	}
	mw := 0.0
	for port, now := range e.inflows[part] {
		mw += math.Abs(now - before.inflows[part][port])
	}
	return float64(len(e.parts))*mw/2 + rounding*e.strengthMW
}
