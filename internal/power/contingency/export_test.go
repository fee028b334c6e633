package contingency

import "slices"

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
