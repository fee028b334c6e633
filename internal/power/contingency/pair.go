package contingency

import (
	"cmp"
	"math"
	"slices"
)

// This file has the small rules about pairs that every party shares.

// FirstOfEach returns the first pair of each name, in order.
func FirstOfEach(pairs []Pair) []Pair {
	type key struct {
		Name
		at int
	}
	keys := make([]key, len(pairs))
	for i := range pairs {
		keys[i] = key{pairs[i].Name, i}
	}
	slices.SortFunc(keys, func(a, b key) int { return cmp.Or(a.Compare(b.Name), a.at-b.at) })
	keys = slices.CompactFunc(keys, func(a, b key) bool { return a.Name == b.Name })
	firsts := slices.Grow([]Pair(nil), len(keys))
	for _, k := range keys {
		firsts = append(firsts, pairs[k.at])
	}
	return firsts
}

func sameFactor(a, b, blur, tolerance float64) bool {
	if a == 0 || b == 0 {
		tolerance += noFactor
	}
	return within(blurred(tolerance, b, blur), a-b)
}

// blurred is how far a factor may be off, if what each branch carries of 1 MW is off by so much.
func blurred(off, factor, blur float64) float64 {
	return off * (1 + math.Abs(blur)) * (1 + math.Abs(factor))
}

// ownPair works out a pair that the region lists. It reports false if that is no limit on this
// skeleton, as when the outage has become a bridge. elsewhere is a contingency outside the region, or 0.
func (p *Patch) ownPair(v *View, own OwnPair, elsewhere int) (pair Pair, blur float64, real bool) {
	pair = Pair{Name: own.Name, Regions: [2]int{p.region(), p.region()}, RateMW: own.RateMW}
	line := &branch{}
	if i, exposed := p.line(own.Line); exposed {
		line, pair.RateMW = &p.branches[i], v.RatesMW[i]
	}
	if own.Outage == 0 {
		pair.Outage = elsewhere
		return pair, 0, pair.RateMW > 0 && elsewhere != 0 && line.unmoved()
	}
	lost := &branch{mwPerRad: 1, self: own.Self}
	if i, exposed := p.line(own.Outage); exposed {
		lost = &p.branches[i]
	} else {
		lost.measure(0, p.under.Has(own.Outage))
	}
	if len(line.terms) == 0 || !line.radial() {
		pair.Factor = lost.lodf(p.through(line, lost) + own.Coupling)
	}
	return pair, lost.blur(), pair.RateMW > 0 && lost.gain != 0 && within(maxFactor, pair.Factor)
}

// Give is how far pairs give way in a round.
type Give struct {
	OverMW       func(line int) float64 // the line's contingency overload
	RelaxationMW func(line, outage int, factor float64) float64
	// PublishedOverMW is the overload after the take-back. It may be nil if that is the same.
	PublishedOverMW func(line int) float64
}

// Published is how far pairs give way at the published flows. A take-back may leave a limit some of its relaxation.
func (g Give) Published() Give {
	if g.PublishedOverMW != nil {
		g.OverMW = g.PublishedOverMW
	}
	return g
}

// roomMW is how much any outage may add to a line's flow, both as that was scheduled and as it is published.
func (g Give) roomMW(line int, rateMW float64, flow carried) float64 {
	return rateMW + min(g.OverMW(line)-math.Abs(flow.mw), g.Published().OverMW(line)-math.Abs(flow.publishedMW()))
}
