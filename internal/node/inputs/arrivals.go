package inputs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// Inputs stay with the agent that was given them. A region that takes over another's equipment has only the figures of
// its file for that, and would bid a unit that has tripped, or the base case's load, as fresh. So it sits out until
// each such bus and unit has been named. A feed's usual lists do not speak of them.

// unspoken names, for the loads and the offers, a bus or a generator that a file takes over, and that has had no input
// by an interval. Whatever the region has bid since it came needs none.
func (s *Store) unspoken(r *grid.Region, interval uint64) map[string]string {
	r = s.returns.dated(r)
	buses, gens := s.takenOver(r, grid.BusKind), s.takenOver(r, grid.GenKind)
	if len(buses)+len(gens) == 0 {
		return nil
	}
	first, gateways := map[string]string{}, r.Gateways()
	newest, offers := s.everything().Newest(int(interval)), s.inForce(r, interval).Offers
	for _, id := range slices.Backward(buses) {
		n := newest[loadAt(id)]
		if !gateways[id] && (n == 0 || !r.Counts(grid.BusKind, id, uint64(n))) {
			first["loads"] = fmt.Sprint("bus ", id)
		}
	}
	for _, id := range slices.Backward(gens) {
		if g := r.Gen(id); !g.Equivalent && lacksLimits(g, offers) {
			first["offers"] = fmt.Sprint("generator ", id)
		}
	}
	return first
}

// takenOver lists the equipment of one kind that a file has from another owner, unless the region's last bid had it so.
func (s *Store) takenOver(r *grid.Region, k grid.Kind) (ids []int) {
	var bidOn *grid.Region
	for _, e := range *r.Register.Of(k) {
		if !e.Transferred || !r.Has(k, e.ID) {
			continue
		}
		if bidOn == nil {
			bidOn = cmp.Or(s.versionOf(&s.contents, s.lastBid().RegionFile), new(grid.Region))
		}
		if !bidOn.Has(k, e.ID) || bidOn.Register.Entry(k, e.ID).InputsFrom != e.InputsFrom {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func whyUnspoken(unspoken map[string]string) string {
	return "the region has taken over buses or generators, whose inputs stayed with their former owner, " +
		"and sits out until it has a load or an offer with limits for each, such as " +
		strings.Join(slices.Sorted(maps.Values(unspoken)), " and ")
}

// lacksLimits reports whether a unit would run between the limits of the region's file.
func lacksLimits(g *grid.Gen, inForce []grid.Offer) bool {
	i := slices.IndexFunc(inForce, func(o grid.Offer) bool { return o.Gen == g.ID })
	if i < 0 {
		return g.InService
	}
	return inForce[i].Limits == nil && *cmp.Or(inForce[i].InService, &g.InService)
}
