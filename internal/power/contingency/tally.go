package contingency

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A solve in lanes has too few digits for a breaker's factors. So a sweep adds up what the other lines and the ties bring to
// each bus of a knot, and the knot's shares turn that into its breakers' factors.

// findTallied marks the breakers whose factors a survey can tally, and finds the shares of their knots' ties.
func (v *Survey) findTallied() {
	if !v.inside.stiff {
		return
	}
	knots := v.inside.knots()
	v.tallied, v.fromTies = make([]bool, len(v.lines)), map[int][]float64{}
	for i := range knots.all {
		n := &knots.all[i]
		can := n.shares != nil
		for at := 1; can && at < len(n.boundary); at++ {
			v.fromTies[n.first+at], can = v.tieShares(n.boundary[at])
		}
		for _, l := range n.breakers {
			v.tallied[l] = can
		}
	}
}

// tieShares returns what the ties bring to one of the region's boundary buses, for 1 MW put in at each. It reports false if one is stiff.
func (v *Survey) tieShares(bus int) (shares []float64, ok bool) {
	s := v.skeleton
	shares = make([]float64, len(v.inside.equivalent.Buses))
	for i := len(v.sheet); i < len(v.branches); i++ {
		tie := &v.branches[i]
		for side, end := range tie.terms {
			if end.Bus != s.start[v.regionIndex]+bus {
				continue
			}
			if !within(heavyMWPerRad, tie.mwPerRad) {
				return nil, false
			}
			dense.AddScaled(shares, float64(2*side-1), s.sharesAt(tie, v.regionIndex)[:len(shares)])
		}
	}
	return shares, true
}

func (v *Survey) tallies(l int) bool { return v.tallied != nil && v.tallied[l] }

// tallies reports whether a lane's factors on the other lines have the digits for that.
func (o *lane) tallies() bool { return !o.fine && o.opening == nil }

// A tally is what enters some knots, in one sweep.
type tally struct {
	*knots
	entering *[]dense.Lanes // by slot; only those of the knots that are asked about mean anything
}

var spareTallies = sync.Pool{New: func() any { return new([]dense.Lanes) }}

// newTally takes some lines in the order of their rows. It returns them with all those that their tallies need.
// The tally is nil if none has one.
func (v *Survey) newTally(lines []int) (_ *tally, needed []int) {
	if !slices.ContainsFunc(lines, v.tallies) {
		return nil, lines
	}
	t, layout := &tally{knots: v.inside.knots(), entering: spareTallies.Get().(*[]dense.Lanes)}, v.inside.layout()
	*t.entering = slices.Grow((*t.entering)[:0], t.slots)[:t.slots]
	if len(lines) == len(layout.lines) {
		clear(*t.entering)
		return t, lines
	}
	needed = slices.Clone(lines)
	for _, l := range lines {
		if v.tallies(l) {
			n := v.inside.knotOf(l)
			clear((*t.entering)[n.first:][:len(n.buses)])
			needed = append(needed, n.lines...)
		}
	}
	needed = slices.DeleteFunc(needed, func(l int) bool { return layout.rows[l] < 0 })
	slices.SortFunc(needed, func(a, b int) int { return layout.rows[a] - layout.rows[b] })
	return t, slices.Compact(needed)
}

// add takes the factors of a line that is no breaker. t may be nil.
func (t *tally) add(line sparse.Edge, factors *dense.Lanes) {
	if t == nil || sparse.Stiff(line.Weight) {
		return
	}
	for side, bus := range [2]int{line.From, line.To} {
		if slot := t.slot[bus]; slot >= 0 {
			dense.AddScaled((*t.entering)[slot][:], float64(2*side-1), factors[:])
		}
	}
}

// complete adds what a group's outages no longer bring themselves, and what the ties do.
func (v *Survey) complete(t *tally, g *group, gains *dense.Lanes) {
	for i, k := range g.outages {
		if gains[i] != 0 {
			var lost dense.Lanes
			lost[i] = -1
			t.add(v.inside.paths.Edges()[k], &lost)
		}
	}
	if len(v.fromTies) == 0 {
		return
	}
	sent, felt := v.sentOut(g)
	for slot, shares := range v.fromTies {
		if shares == nil {
			continue
		}
		var brought dense.Lanes
		dense.Mix(&brought, sent, felt, shares)
		for i, gain := range gains {
			(*t.entering)[slot][i] += float64(gain * brought[i])
		}
	}
}

// factorsOf sets those of a breaker in a knot.
func (t *tally) factorsOf(factors *dense.Lanes, n *knot, breaker int) {
	*factors = dense.Lanes{}
	at, _ := slices.BinarySearch(n.breakers, breaker)
	for bus := 1; bus < len(n.buses); bus++ {
		dense.AddScaled(factors[:], n.shares[at][bus], (*t.entering)[n.first+bus][:])
	}
}
