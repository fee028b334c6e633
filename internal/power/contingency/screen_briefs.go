package contingency

import (
	"cmp"
	"errors"
	"hash"
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/parallel"
)

// This file makes every region's brief.

// Grades returns those of every region's branches, as the leader issues them.
func (f *Flow) Grades() [][]Grade {
	return parallel.Map(len(f.mw), func(regionIndex int) []Grade {
		grades := make([]Grade, len(f.mw[regionIndex]))
		for i, flow := range f.carried(regionIndex) {
			if k := &f.c.patches[regionIndex].branches[i]; k.gain != 0 {
				grades[i] = gradeOf(issuedMargin * k.strength(flow.mostMW()))
			}
		}
		return grades
	})
}

// Briefs checks the leader's grades as a witness does, and returns every region's brief. priced has, for
// each, the pairs on its own branches that have a shadow price.
func (f *Flow) Briefs(grades [][]Grade, priced [][]Priced) ([]*Brief, error) {
	patches := f.c.patches
	if len(grades) != len(patches) {
		return nil, errors.New("some regions' outages are not graded")
	}
	flows, errs := parallel.Map(len(patches), f.carried), make([]error, len(patches))
	lists := make([]*list, len(patches))
	f.c.EachRegion(func(i int) {
		lists[i], errs[i] = patches[i].list(flows[i], grades[i], witnessedMargin)
		patches[i].listed = lists[i]
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	tops, leaves := make([]Grade, len(lists)), make([]merkle.Hash, len(lists))
	for i, l := range lists {
		tops[i], leaves[i] = l.tails[0].Grade, l.tails[0].leaf()
	}
	topsMW := make([]float32, len(tops))
	for j, g := range tops {
		if g > 0 {
			topsMW[j] = float32(boundMW(g))
		}
	}
	f.c.briefed = f.filing()
	f.c.briefed.raise(topsMW)
	f.c.cover(topsMW, func(p *watched, i int) float64 { return f.briefedRoomMW(p, i, flows) })
	f.refreshFeared(topsMW, flows)
	plain := parallel.Map(len(patches), f.c.Patch)
	tree, briefs := merkle.New(leaves), make([]*Brief, len(patches))
	f.c.EachRegion(func(i int) {
		b := &Brief{Tops: tops, Root: tree.Root(), Grades: grades[i], Path: tree.Path(i), patches: plain, filed: f.c.briefed.filed()}
		feared := patches[i].fears(&f.c.views[i], flows[i], f.give, issuedMargin, math.MaxUint8)
		b.Docket = f.c.briefed.docketFor(patches[i], &f.c.views[i], f.give, feared, priced[i])
		outages := patches[i].pricedOutages(&f.c.views[i], priced[i])
		pricedIn := map[int][]int{}
		for _, outage := range outages {
			j := f.c.places[outage].regionIndex
			pricedIn[j] = append(pricedIn[j], outage)
			feared[j].addOther(math.SmallestNonzeroFloat32)
		}
		for j, l := range lists {
			if feared[j].fear == 0 {
				continue
			}
			if n := l.needed(feared[j].fear, pricedIn[j]); n > 0 && j != i {
				e := Excerpt{Index: j, Outages: l.outages[:n:n], Rest: l.tails[n], Path: tree.Path(j)}
				if patches[i].weighsSidesOf(j) {
					e.fold(l, patches[j].begun(), patches[i].sifter(feared[j], j, branchesOnly, foldingMargin), pricedIn[j])
				}
				b.Excerpts = append(b.Excerpts, e)
			}
		}
		briefs[i] = b
	})
	return briefs, nil
}

// briefedRoomMW is the room of a patch's branch, less the margins of the grades. flows are by region.
func (f *Flow) briefedRoomMW(p *watched, i int, flows [][]carried) float64 {
	if rateMW := p.rateMW(&f.c.views[p.regionIndex], i); rateMW > 0 {
		return f.give.roomMW(p.branches[i].id, rateMW, flows[p.regionIndex][i]) / (issuedMargin * issuedMargin)
	}
	return math.Inf(1)
}

// fold does so with each outage that a sifter clears, and that its reader does not price. It takes the excerpt's list, and the hashes of that region's lines.
func (e *Excerpt) fold(l *list, begun []hash.Cloner, s *sifter, priced []int) {
	e.Outages, e.cutFrom = slices.Clone(e.Outages), l
	for at := range e.Outages {
		if o := &e.Outages[at]; s.clears(o.Grade, o.Sides) && !slices.Contains(priced, o.Branch) {
			*o = Outage{Grade: o.Grade, Sides: o.Sides, Folded: true, Digest: o.digest(begun[l.indices[at]])}
		}
	}
}

// needed is how long a start of a region's list has all that another fears, and all that it prices.
func (l *list) needed(feared float64, priced []int) int {
	n := 0
	for n < len(l.outages) && !harmless(l.outages[n].Grade, feared) {
		n++
	}
	for _, outage := range priced {
		n = max(n, 1+find(l.outages, outage))
	}
	return n
}
