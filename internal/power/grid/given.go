package grid

import "slices"

// Given are the inputs in force on a region's network, each list ascending. A stand-in keeps them apart from the
// figures of its file, so that they can be put on a file that comes into force while the region is absent.
type Given struct {
	Outages    []Outage
	Ratings    []Rating
	Interfaces []InterfaceLimit
}

// With returns the inputs that are in force after some more. It never changes g.
func (g Given) With(in Inputs) Given {
	return Given{
		overlaid(g.Outages, in.Outages, func(_, later Outage) Outage { return later }),
		overlaid(g.Ratings, in.Ratings, func(earlier, later Rating) Rating {
			return Rating{later.Branch, newest(earlier.RateA, later.RateA), newest(earlier.RateC, later.RateC)}
		}),
		overlaid(g.Interfaces, in.Interfaces, func(earlier, later InterfaceLimit) InterfaceLimit {
			return InterfaceLimit{later.Interface, newest(earlier.MinMW, later.MinMW), newest(earlier.MaxMW, later.MaxMW)}
		}),
	}
}

func (o Outage) number() int         { return o.Branch }
func (r Rating) number() int         { return r.Branch }
func (l InterfaceLimit) number() int { return l.Interface }

func newest[T any](earlier, later *T) *T {
	if later == nil {
		return earlier
	}
	return later
}

// overlaid returns an ascending list with one entry for each number.
func overlaid[T numbered](earlier, later []T, merge func(earlier, later T) T) []T {
	if len(later) == 0 {
		return earlier
	}
	all := slices.Concat(earlier, later)
	slices.SortStableFunc(all, func(a, b T) int { return a.number() - b.number() })
	merged := all[:1]
	for _, next := range all[1:] {
		if last := &merged[len(merged)-1]; (*last).number() == next.number() {
			*last = merge(*last, next)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// Counted returns those of the inputs, which were in force in some interval, that count under a file.
// One that the file cannot take waits, as does one for equipment that the file lacks.
func (g Given) Counted(file *Region, interval uint64) (in Inputs) {
	takes := func(id int, apply func(*Branch)) bool {
		if !file.Counts(BranchKind, id, interval) {
			return false
		}
		b := *file.Branch(id)
		apply(&b)
		return b.Validate() == nil
	}
	for _, o := range g.Outages {
		if takes(o.Branch, func(b *Branch) { b.InService = o.InService }) {
			in.Outages = append(in.Outages, o)
		}
	}
	for _, r := range g.Ratings {
		if takes(r.Branch, r.apply) {
			in.Ratings = append(in.Ratings, r)
		}
	}
	for _, l := range g.Interfaces {
		if f := find(file.Interfaces, l.Interface); f != nil && f.With(l).Validate() == nil {
			in.Interfaces = append(in.Interfaces, l)
		}
	}
	return in
}
