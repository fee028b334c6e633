package schedule

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// offer joins those of a generator's limits, polynomial and status that are in force in the interval last,
// and were given in the interval first or later.
func (s *Schedule) offer(gen, first, last int) (o grid.Offer, given bool) {
	o.Gen = gen
	if c := s.limits.newest(gen, last); c.interval >= first {
		o.Limits = new(c.value)
	}
	if c := s.costs.newest(gen, last); c.interval >= first {
		o.Polynomial = c.value.polynomial
	}
	if c := s.statuses.newest(gen, last); c.interval >= first {
		o.InService = new(c.value)
	}
	return o, o != grid.Offer{Gen: gen}
}

// offered lists the intervals for which a generator has an offer, in order.
func (s *Schedule) offered(gen int) (intervals []int) {
	for _, c := range s.limits[gen] {
		intervals = append(intervals, c.interval)
	}
	for _, c := range s.statuses[gen] {
		intervals = append(intervals, c.interval)
	}
	for _, c := range s.costs[gen] {
		if c.value.polynomial != nil {
			intervals = append(intervals, c.interval)
		}
	}
	slices.Sort(intervals)
	return slices.Compact(intervals)
}

func (s *Schedule) offerRows() [][]float64 {
	gens := slices.Collect(maps.Keys(s.limits))
	gens = slices.AppendSeq(slices.AppendSeq(gens, maps.Keys(s.statuses)), maps.Keys(s.costs))
	slices.Sort(gens)
	var offers timeline[grid.Offer]
	for _, gen := range slices.Compact(gens) {
		for _, n := range s.offered(gen) {
			if o, given := s.offer(gen, n, n); given {
				offers.add(gen, n, o)
			}
		}
	}
	return offers.rows(offerRow)
}

func offerRow(_ int, o grid.Offer) [][]float64 {
	row := slices.Repeat([]float64{math.NaN()}, 5)
	if o.Limits != nil {
		row[0], row[1] = o.MinMW, o.MaxMW
	}
	if o.Polynomial != nil {
		row[2], row[3] = o.C2, o.C1
	}
	if o.InService != nil {
		row[4] = status(*o.InService)
	}
	return [][]float64{row}
}

// OffersInVain reports whether a generator is given limits that let it run, and yet is never on.
func (s *Schedule) OffersInVain(g grid.Gen) bool {
	if g.InService || slices.ContainsFunc(s.statuses[g.ID], func(c change[bool]) bool { return c.value }) {
		return false
	}
	return slices.ContainsFunc(s.limits[g.ID], func(c change[grid.Limits]) bool { return c.value != grid.Limits{} })
}
