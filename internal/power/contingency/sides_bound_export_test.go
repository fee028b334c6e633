package contingency

import "math"

// EachSidedMove shows every pair of one of a reader's branches and another region's entry that has sides. It says how far the
// entry moves the branch, and whether the reader's sifters clear it though the branch has a little less room than that.
func (f *Flow) EachSidedMove(reader *Patch, do func(named bool, line int, movedMW float64, cleared bool)) {
	const less = 1 - 1e-6
	clears := func(j int, k kind, g Grade, sides Sides, i int, share, movedMW float64) bool {
		p := peril{i, math.Inf(1), math.Inf(1), math.Inf(1), share}
		if movedMW > 0 {
			p.upMW = less * movedMW
		} else {
			p.downMW = -less * movedMW
		}
		if k < producers {
			p.upMW, p.downMW = less*math.Abs(movedMW), less*math.Abs(movedMW)
		}
		return reader.sifter(dread{perils: []peril{p}}, j, k, signedMargin).clears(g, sides)
	}
	own := f.c.patches[reader.regionIndex]
	for j, other := range f.c.patches {
		for at := 0; j != reader.regionIndex && at < len(other.listed.outages); at++ {
			o, k := other.listed.outages[at], other.listed.shown[at]
			for i := 0; len(o.Sides) > 0 && i < len(own.branches); i++ {
				if line := &own.branches[i]; !line.unmoved() {
					mw := k.lodf(own.skeleton.through(line, k.branch)) * k.flow.mw
					do(false, line.id, mw, clears(j, branchesOnly, o.Grade, o.Sides, i, 0, mw))
				}
			}
		}
	}
	n := f.c.briefed.flows[reader.regionIndex]
	for _, c := range f.c.briefed.filed() {
		if c == nil || c.sides == nil || c.sides[reader.regionIndex] != nil {
			continue
		}
		for at, t := range n.targets {
			if !n.hasTerms(at) || c.events[0].opens(t.id) {
				continue
			}
			mw, cleared, share := n.afterMW(at, c.events[0], 0), true, 0.0
			if c.kind >= producers {
				share = n.fleetShare(at, c.fleet)
			}
			for j, sides := range c.sides {
				cleared = cleared && clears(j, c.kind, c.grade, sides, t.index, share, mw)
			}
			do(true, t.id, mw, cleared)
		}
	}
}
