package contingency

import "slices"

// A series capacitor magnifies an outage together with every line on its loop, and those may be several regions'. No rule can
// say which of them tuned it. So when such an outage stalls the central solve, nobody is blamed. Its region is excused: for that
// dispatch its outages beyond MostPlainFactor are conceded, and counted as singular. But their pairs are let go only on the branches
// of the regions that are flooded. So a region that stalls the solve with its own ratings costs no other its security.

// MostPlainFactor is the largest factor of an outage that is guarded against whatever that takes. A larger one needs a capacitor
// which cancels nine tenths of a loop. At the usual cap, it takes 50,000 pairs with this one to make a price too long to publish.
const MostPlainFactor = 10

// mostFactor is the largest of an outage whose pairs are kept.
func mostFactor(waived bool) float64 {
	if waived {
		return MostPlainFactor
	}
	return MostGuardedFactor
}

// floods reports whether a branch is not held to conceded outages. A tie is held unless both its ends are flooded.
func (s *Skeleton) floods(line *branch, flooded func(regionIndex int) bool) bool {
	return flooded(line.regionIndex) && !(line.tie && slices.ContainsFunc(line.terms, func(t Term) bool { return !flooded(s.owner(t.Bus)) }))
}

// Floods reports whether a branch of a flooded region is not held to conceded outages.
func (c *Screener) Floods(id int, flooded func(regionIndex int) bool) bool {
	at, found := c.places[id]
	return !found || c.skeleton.floods(c.branch(at), flooded)
}

func (c *Screener) flooded(regionIndex int) bool { return c.patches[regionIndex].flooded }

func (a *Audit) floodedAt(regionIndex int) bool {
	return a.IsFlooded(a.skeleton.regions[regionIndex].Region)
}

// waives reports whether a pair is let go.
func (c *Screener) waives(line, lost *branch) bool {
	return lost.conceded && c.skeleton.floods(line, c.flooded)
}

func (a *Audit) waives(line *branch, lost *shown) bool {
	return lost.conceded && a.skeleton.floods(line, a.floodedAt)
}

// concededBranches returns the indices of the patch's outages that are conceded, in order.
func (p *Patch) concededBranches() (indices []int) {
	for i := 0; p.excused && i < len(p.branches); i++ {
		if p.branches[i].conceded {
			indices = append(indices, i)
		}
	}
	return indices
}

// Excusing returns a region's own survey, which may be nil, or else that of the same region when it is excused.
func (v *Survey) Excusing(excused, flooded bool) *Survey {
	switch {
	case v == nil || !excused || v.excused:
		return v
	case flooded:
		return v.ifFlooded()
	}
	return v.ifExcused()
}
