package inputs

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
)

// prune drops what only the vault's history need have, and reports whether there are more such intervals than before.
func (s *Store) prune() bool {
	// An interval that has passed without the region may still be given inputs, which then hold for the next bid.
	settled, missed := s.opened, 0
	for n := range s.given {
		if max(s.opened, s.Pruned) < n && n <= s.committed {
			missed++
		}
	}
	if missed > maxMissed {
		settled = s.committed
	}
	by := settled - min(settled, KeptWhole)
	if by <= s.Pruned {
		return false
	}
	last := s.lastBid()
	s.Pruned, s.given, s.bids = by, maps.Clone(s.given), maps.Clone(s.bids)
	dropOverruled(s.given, by)
	s.forgetAnswered()
	maps.DeleteFunc(s.bids, func(n uint64, b *bids.Bid) bool { return n <= by && n != s.saved.Covered && b != last })
	s.dropNetworks()
	return true
}

// dropOverruled drops the changes that later ones, up to interval by, have overruled. So
// the past holds at most one change to each load, limit, cost, ramp rate, branch and rating,
// and no telemetry or reading.
func dropOverruled(all map[uint64]given, by uint64) {
	var buses, limits, costs, statuses, ramps, branches, ratesA, ratesC, lows, highs, networks idSet
	var linkFields [4]idSet
	var reserveSizes, reservePrices [grid.MaxProducts + 1]idSet
	var obligations, points, worths idSet
	var storeFields [4]idSet
	newest, dated := true, false
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		if n > by {
			continue
		}
		g := all[n]
		left := grid.Inputs{
			Loads: latest(g.Loads, func(l grid.Load) bool { return buses.add(l.Bus) }),
			// Curves come before offers, because one wins over a polynomial of its interval.
			Curves: latest(g.Curves, func(c grid.OfferCurve) bool { return costs.add(c.Gen) }),
			Offers: latest(g.Offers, func(o grid.Offer) bool {
				setsLimits, setsCost := o.Limits != nil && limits.add(o.Gen), o.Polynomial != nil && costs.add(o.Gen)
				setsStatus := o.InService != nil && statuses.add(o.Gen)
				return setsLimits || setsCost || setsStatus
			}),
			Interchange: latest(g.Interchange, func(x grid.Interchange) bool { return networks.add(x.Network) }),
			Ramps:       latest(g.Ramps, func(r grid.Ramp) bool { return ramps.add(r.Gen) }),
			Outages:     latest(g.Outages, func(o grid.Outage) bool { return branches.add(o.Branch) }),
			Ratings: latest(g.Ratings, func(r grid.Rating) bool {
				setsA, setsC := r.RateA != nil && ratesA.add(r.Branch), r.RateC != nil && ratesC.add(r.Branch)
				return setsA || setsC
			}),
			Interfaces: latest(g.Interfaces, func(l grid.InterfaceLimit) bool {
				setsLow, setsHigh := l.MinMW != nil && lows.add(l.Interface), l.MaxMW != nil && highs.add(l.Interface)
				return setsLow || setsHigh
			}),
			Reserves: latest(g.Reserves, func(s grid.ReserveSetting) bool {
				setsSize, setsPrice := s.MW != nil && reserveSizes[s.Product].add(s.Gen), s.Price != nil && reservePrices[s.Product].add(s.Gen)
				return setsSize || setsPrice
			}),
			Obligations: latest(g.Obligations, func(s grid.ObligationSetting) bool { return obligations.add(s.ID()) }),
			Flows:       latest(g.Flows, func(f grid.Flow) bool { return points.add(f.Branch) }),
			Links: latest(g.Links, func(s grid.LinkSetting) (counts bool) {
				for field, sets := range []bool{s.InService != nil, s.MinMW != nil, s.MaxMW != nil, s.Ramp != nil} {
					counts = sets && linkFields[field].add(s.Link) || counts
				}
				return counts
			}),
			Worth: latest(g.Worth, func(w grid.Worth) bool { return worths.add(w.Gen) }),
			Stores: latest(g.Stores, func(s grid.StoreSetting) (counts bool) {
				for field, figure := range []*float64{s.MinMWh, s.MaxMWh, s.Charge, s.Discharge} {
					counts = figure != nil && storeFields[field].add(s.Gen) || counts
				}
				return counts
			}),
		}
		needed := newest || !dated && !g.Aside // the next Put may build on it, or the inputs date from it
		if count := lists.CountEntries(left); count == 0 && !needed {
			delete(all, n)
		} else if count < lists.CountEntries(g.Inputs) {
			all[n] = newGiven(left, g.Aside)
		}
		newest, dated = false, dated || !g.Aside
	}
}

// latest asks of each change, from the last to the first, whether it still counts. It
// returns those that do, in their order.
func latest[T any](changes []T, counts func(T) bool) (left []T) {
	for _, c := range slices.Backward(changes) {
		if counts(c) {
			left = append(left, c)
		}
	}
	slices.Reverse(left)
	return left
}

type idSet map[int]bool

// add reports whether the ID is new to the set.
func (s *idSet) add(id int) bool {
	if *s == nil {
		*s = idSet{}
	}
	seen := (*s)[id]
	(*s)[id] = true
	return !seen
}
