package contingency

import (
	"slices"
	"sync/atomic"
)

// Whether an absent region is absurd follows from its stand-in and from nothing else. At the flows of the new dispatch,
// replicas that all lie could make any region absurd by ignoring its pairs. In the pool's network, a neighbour could by tuning a capacitor.

// No real line carries absurdMW. No real dispatch leaves both absurdLines of a region's lines, and one in absurdOneIn, over after its own outages.
const absurdMW, absurdLines, absurdOneIn = 5000, 100, 20

// surveyApart is the survey of a region whose boundary's angles are held, so that no other region has a part in any factor.
func (in *Inside) surveyApart() *Survey {
	buses, none := len(in.equivalent.Buses), make([]bool, len(in.lines))
	v := &Survey{Patch: &Patch{skeleton: &Skeleton{start: []int{0}}}, inside: in, outages: everyBranch, room: new(atomic.Int64)}
	v.bridge, v.radials = none, none
	v.angles = slices.Repeat([][]float64{make([]float64, buses)}, buses)
	for _, line := range in.lines {
		v.lines = append(v.lines, &branch{id: line.ID, mwPerRad: line.MWPerRad})
	}
	v.fineLines, v.groups = in.stiff, in.newGroups()
	return v
}

// An absurdity gathers, span by span of surveyApart, what makes an absent region absurd.
type absurdity struct {
	signed Flows
	vast   bool
	over   map[int]bool // by line
}

func (in *Inside) absurdity(v *View) *absurdity {
	none := giveOf(func(int) float64 { return 0 })
	x := &absurdity{signed: in.heldFlows(v, v.SignedMW, none, true), over: map[int]bool{}}
	for k, mw := range x.signed.MW {
		x.vast = x.vast || in.loses(k) && !within(absurdMW, mw)
	}
	return x
}

func (x *absurdity) add(part *Survey) {
	if x.shown() {
		return
	}
	for _, found := range part.breaches(x.signed, isScreened) {
		if found.BreachMW > RoundedMW {
			x.over[found.Line] = true
		}
	}
}

func (x *absurdity) shown() bool {
	return x.vast || len(x.over) > max(absurdLines, len(x.signed.MW)/absurdOneIn)
}

// Absurd lists the absent regions that may be left unguarded, and are not yet.
func (c *Screener) Absurd() (regions []int) {
	for i, p := range c.patches {
		if p.held == nil {
			continue
		}
		x := p.held.absurdity(&c.views[i])
		x.add(p.held.surveyApart())
		if x.shown() {
			regions = append(regions, p.region())
		}
	}
	return regions
}
