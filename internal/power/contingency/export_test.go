package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// OwnExcerpt is a true excerpt of the region's own list, with none of its entries.
func (a *Audit) OwnExcerpt() Excerpt {
	return Excerpt{Index: a.regionIndex, Rest: a.own.tails[0], Path: a.brief.Path}
}

// Narrow leaves an audit with no priced pair, and only these of the region's own outages and of the others'.
func (a *Audit) Narrow(own []int, others ...Excerpt) {
	a.own.outages = slices.DeleteFunc(a.own.outages, func(o Outage) bool { return !slices.Contains(own, o.Branch) })
	a.own.shown = slices.DeleteFunc(a.own.shown, func(k shown) bool { return !slices.Contains(own, k.id) })
	a.Priced, a.brief.Excerpts = nil, others
}

// A ShownOutage is one that an audit holds the region's lines to.
type ShownOutage struct {
	Outage
	Own bool
}

// Shown lists the region's own ties, and the others' outages.
func (a *Audit) Shown() (all []ShownOutage) {
	for at, k := range a.own.shown {
		if k.tie {
			all = append(all, ShownOutage{a.own.outages[at], true})
		}
	}
	for _, e := range a.brief.Excerpts {
		for _, o := range e.Outages {
			all = append(all, ShownOutage{Outage: o})
		}
	}
	return all
}

// NarrowTo leaves an audit with one outage.
func (a *Audit) NarrowTo(outage int) {
	for i, e := range a.brief.Excerpts {
		a.brief.Excerpts[i].Outages = slices.DeleteFunc(e.Outages, func(o Outage) bool { return o.Branch != outage })
	}
	a.Narrow([]int{outage}, a.brief.Excerpts...)
}

// Empty takes all flow off a line of the sheet.
func (a *Audit) Empty(line int) { a.flows[line] = carried{} }

// OwnOutage is the first of the region's own.
func (a *Audit) OwnOutage() Outage { return a.own.outages[0] }

func (v *Survey) Part(from, to int) *Survey { return v.part(span{from, to}) }

// Patch is PatchSteps in one step.
func (s *Skeleton) Patch(regionIndex int, v *View, c grid.Contingencies) *Patch {
	return s.patchBounding(anyBranch, s.ownColumns(regionIndex), regionIndex, v, c)
}
