package contingency

import (
	"iter"
	"slices"
)

// An aide lends one of a replica's patches what the replica has worked out already: see screen_patch.go. An agent's patch has none.
// So no seal rests on an aide, and an auditor may take each as nil. All but the last three stand in for the patch's reach and columns.
type aide interface {
	// reaches yields a branch's reach into each region that may matter to it.
	reaches(i int) iter.Seq2[int, float32]
	reachInto(i, regionIndex int) float64
	// portShares returns a branch's at the ports of a region, or nil. stale is 0, or else they are of an earlier network, and it bounds the reach of their errors.
	portShares(i, regionIndex int) (byPort []float64, stale float64)
	levers(topsMW []float32) leverSieve
	// afar is scout.fromAfar for each region that may matter to a target.
	afar(s *scout, at int, r *roll)

	// opened returns a branch if the replica has its opening. Each region may be shown the same thousand breakers.
	opened(id int) *branch
	// listOf returns that of the region at an index in the replica's last briefs, or nil.
	listOf(regionIndex int) *list
	// filed is the same for a named contingency.
	filed(number int) *filed
}

// startOf returns a replica's own list of an excerpt's region, if the excerpt is the very start of that.
// A replica audits every region, and would otherwise hash and measure each outage again for all that are shown it.
func (p *Patch) startOf(e Excerpt) *list {
	if p.aide == nil {
		return nil
	}
	l, n := p.aide.listOf(e.Index), len(e.Outages)
	if l == nil || n == 0 || n > len(l.outages) || e.Rest != l.tails[n] {
		return nil
	}
	if &e.Outages[0] != &l.outages[0] && e.cutFrom != l {
		return nil
	}
	return l
}

// shownIn takes the start of the list, and leaves out what that folds.
func (l *list) shownIn(e Excerpt) []shown {
	if e.cutFrom == nil {
		return l.shown[:len(e.Outages)]
	}
	var some []shown
	for at := range e.Outages {
		if !e.Outages[at].Folded {
			some = append(some, l.shown[at])
		}
	}
	return some
}

// hashOf returns the tail at an excerpt's start.
func (p *Patch) hashOf(e Excerpt) Tail {
	if l := p.startOf(e); l != nil {
		return l.tails[0]
	}
	return e.hash()
}

// opened returns nil unless the patch's aide has a branch's opening.
func (p *Patch) opened(id int) *branch {
	if p.aide == nil {
		return nil
	}
	return p.aide.opened(id)
}

// filedWith returns a contingency of a replica's last briefs, if that has these very parts.
func (p *Patch) filedWith(number int, parts []Part) *filed {
	if p.aide == nil {
		return nil
	}
	if own := p.aide.filed(number); own != nil && slices.EqualFunc(own.carrying, parts, Part.equal) {
		return own
	}
	return nil
}
