package gridtest

import (
	"maps"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A pickup is what one unit's output changes by, for each MW of one that is lost.
type pickup struct {
	gen, bus int
	share    float64
}

// tripsOf reports false if one of the lost units that are on has none to pick it up.
func tripsOf(regions []*grid.Region, lost []int) (trips map[int][]pickup, picked bool) {
	n, trips := assemble(regions), map[int][]pickup{}
	for _, g := range n.gens {
		if !g.InService || !slices.Contains(lost, g.ID) {
			continue
		}
		survivors := slices.DeleteFunc(slices.Clone(n.gens), func(h grid.Gen) bool {
			return slices.Contains(lost, h.ID) || n.island[n.index[h.Bus]] != n.island[n.index[g.Bus]]
		})
		totalMW := 0.0
		for _, h := range survivors {
			totalMW += h.CapacityMW
		}
		if totalMW == 0 {
			return nil, false
		}
		trips[g.ID] = []pickup{{g.ID, g.Bus, -1}}
		for _, h := range survivors {
			trips[g.ID] = append(trips[g.ID], pickup{h.ID, h.Bus, h.CapacityMW / totalMW})
		}
	}
	return trips, true
}

// pickedUp returns the outputs after the loss.
func (k loss) pickedUp(beforeMW map[int]float64) map[int]float64 {
	mw := maps.Clone(beforeMW)
	for gen, pickups := range k.trips {
		for _, p := range pickups {
			mw[p.gen] += p.share * beforeMW[gen]
		}
	}
	return mw
}

// AddLeads moves each of a region's units that may be lost to a bus of its own, and gives all of them their capacities.
func AddLeads(r *grid.Region, c grid.Contingencies) {
	lost := c.LostGens()
	for i, g := range r.Gens {
		if len(lost) > 0 && g.InService && g.MaxMW > 0 {
			r.Gens[i].CapacityMW = g.MaxMW
		}
		if slices.Contains(lost, g.ID) {
			lead := grid.NewLead(g.ID, g.Bus)
			r.Gens[i].Bus, r.Buses, r.Lines = lead.From, append(r.Buses, grid.Bus{ID: lead.From}), append(r.Lines, lead)
		}
	}
}

// RandomLosses is RandomNamed, with one or two units lost in most of its contingencies, and in some that have no branch.
func RandomLosses(regions []*grid.Region, seed uint64) []grid.NamedContingency {
	rng := rand.New(rand.NewPCG(seed, 5))
	var gens []int
	for _, r := range regions {
		for _, g := range r.Gens {
			gens = append(gens, g.ID)
		}
	}
	list := append(RandomNamed(regions, seed), make([]grid.NamedContingency, min(len(gens), 2))...)
	for i := range list {
		rng.Shuffle(len(gens), func(a, b int) { gens[a], gens[b] = gens[b], gens[a] })
		if i%3 > 0 || len(list[i].Branches) == 0 {
			list[i].Gens = slices.Clone(gens[:min(len(gens), 1+i%2)])
		}
	}
	return list
}

// Stations is Towers with more demand in its towns, each of which has a cheap unit that may be lost. Those are units 11 to 14.
// The last is lost with a line of region 1, and the first two together as well as apart.
func Stations(loadMW float64) ([]*grid.Region, []grid.NamedContingency) {
	regions, _ := Towers(loadMW + 300)
	for _, r := range regions {
		r.Gens = append(r.Gens, grid.Gen{ID: 10 + r.ID, Bus: 10*r.ID + 2, InService: true, MaxMW: 300 + 10*float64(r.ID), C1: 5, C2: 0.01})
	}
	return regions, []grid.NamedContingency{
		{Name: "third station", Gens: []int{13}},
		{Name: "first station", Gens: []int{11}},
		{Name: "two stations", Gens: []int{11, 12}},
		{Name: "station and line", Branches: []int{1}, Gens: []int{14}},
	}
}
