package contingency

import (
	"math"
	"slices"
)

// GiveSides divides the ports of every region, however few. It must come before the skeleton's first briefs.
func (s *Skeleton) GiveSides() { s.findSidings(0) }

// EachFolding shows, for every entry that a replica's brief has in full, and that has sides, a copy in which it is folded too.
// It says how far that entry takes the worst of the reader's branches over its rating.
func (f *Flow) EachFolding(readerIndex int, b *Brief, do func(told *Brief, overMW float64)) {
	for i, e := range b.Excerpts {
		for at, o := range e.Outages {
			if o.Folded || len(o.Sides) == 0 {
				continue
			}
			told := *b
			told.Excerpts = slices.Clone(b.Excerpts)
			told.Excerpts[i].Outages = slices.Clone(e.Outages)
			told.Excerpts[i].Outages[at] = Outage{Grade: o.Grade, Sides: o.Sides, Folded: true, Digest: o.digest(o.begin())}
			do(&told, f.overAfterOutage(readerIndex, f.c.patches[e.Index].listed.shown[at]))
		}
	}
	for _, s := range b.Docket.Starts {
		for _, e := range s.Entries {
			if len(e.Parts) == 0 || len(e.Sides) == 0 {
				continue
			}
			told := *b
			told.Docket = b.Docket.withParts(func(_ int, part Part) Part { return part })
			for _, start := range told.Docket.Starts {
				if at := slices.IndexFunc(start.Entries, func(other Entry) bool { return other.Number == e.Number }); at >= 0 {
					start.Entries[at].Parts, start.Entries[at].Digest = nil, e.filed.digest
				}
			}
			do(&told, f.overAfterEvent(readerIndex, e.filed.events[0]))
		}
	}
}

func (f *Flow) overAfterOutage(readerIndex int, k shown) float64 {
	p, flows, overMW := f.c.patches[readerIndex], f.carried(readerIndex), math.Inf(-1)
	for i := range p.branches {
		if line, rateMW := &p.branches[i], p.rateMW(&f.c.views[readerIndex], i); rateMW > 0 && !line.unmoved() {
			overMW = max(overMW, math.Abs(flows[i].mw+k.lodf(p.skeleton.through(line, k.branch))*k.flow.mw)-rateMW)
		}
	}
	return overMW
}

func (f *Flow) overAfterEvent(readerIndex int, e *event) float64 {
	n, overMW := f.c.briefed.flows[readerIndex], math.Inf(-1)
	for at, t := range n.targets {
		if rateMW := n.ratingMW(&f.c.views[readerIndex], at); rateMW > 0 && !e.opens(t.id) {
			overMW = max(overMW, math.Abs(n.afterMW(at, e, n.flows[at].mw))-rateMW)
		}
	}
	return overMW
}
