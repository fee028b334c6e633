package gridtest

import (
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A loss is a contingency of either kind, with the branches that it opens and the units that it loses.
type loss struct {
	ID     int
	opened []grid.Branch
	trips  map[int][]pickup // by unit
}

// eachNamed is eachOutage for the named contingencies. It returns how many are skipped.
func (s Security) eachNamed(regions []*grid.Region, do func(lost loss, rest *network, limited []grid.Branch) error) (skipped int, _ error) {
	for i, named := range s.Named {
		trips, picked := tripsOf(regions, named.Gens)
		opened, rest := s.open(regions, named)
		if rest == nil || !picked {
			skipped++
			continue
		}
		inService := len(opened)+len(trips) > 0 || slices.ContainsFunc(rest.branches, func(b grid.Branch) bool { return slices.Contains(named.Branches, b.ID) })
		if !inService {
			continue
		}
		if err := do(loss{grid.NamedOutage(i + 1), opened, trips}, rest, rest.branches); err != nil {
			return 0, err
		}
	}
	return skipped, nil
}

// open takes out some branches one by one. The network is nil if that would part two busy buses.
func (s Security) open(regions []*grid.Region, named grid.NamedContingency) (opened []grid.Branch, rest *network) {
	rest = assemble(regions)
	for _, id := range named.Branches {
		at := slices.IndexFunc(rest.branches, func(b grid.Branch) bool { return b.ID == id })
		if at < 0 {
			continue
		}
		k, n := rest.branches[at], assemble(without(regions, id))
		island := func(bus int) int { return n.island[n.index[bus]] }
		busy := func(end int) bool {
			return slices.ContainsFunc(n.buses, func(b grid.Bus) bool {
				return s.Busy[b.ID] && !slices.Contains(named.Gens, grid.GenOfLead(b.ID)) && island(b.ID) == island(end)
			})
		}
		if island(k.From) == island(k.To) {
			opened, regions, rest = append(opened, k), without(regions, id), n
		} else if busy(k.From) && busy(k.To) {
			return nil, nil
		}
	}
	return opened, rest
}

// BusyBuses marks those that have a load, a link in service or a unit that is on.
func BusyBuses(regions []*grid.Region) map[int]bool {
	busy, closedEnds := map[int]bool{}, map[[2]int]bool{} // the last by link and region
	for _, r := range regions {
		for _, l := range r.Links {
			closedEnds[[2]int{l.ID, r.ID}] = l.InService
		}
	}
	inService := func(l grid.Link) bool {
		return closedEnds[[2]int{l.ID, l.FromRegion}] && closedEnds[[2]int{l.ID, l.ToRegion}]
	}
	for _, r := range regions {
		for _, b := range r.Buses {
			busy[b.ID] = b.LoadMW+b.ShuntMW != 0 ||
				slices.ContainsFunc(r.Gens, func(g grid.Gen) bool { return g.InService && g.Bus == b.ID && g.ID > 0 }) || // a held shortage is no unit
				slices.ContainsFunc(r.Links, func(l grid.Link) bool { return inService(l) && (l.From == b.ID || l.To == b.ID) })
		}
	}
	return busy
}

// RandomNamed has some contingencies of two or three branches drawn at random, and some that lose every branch at a bus.
func RandomNamed(regions []*grid.Region, seed uint64) (list []grid.NamedContingency) {
	rng := rand.New(rand.NewPCG(seed, 48))
	var all []grid.Branch
	for _, r := range regions {
		all = append(all, r.Lines...)
		for _, t := range r.Ties {
			if t.Neighbour > r.ID {
				all = append(all, t.Branch)
			}
		}
	}
	for i := 0; i < 6 && len(all) > 0; i++ {
		rng.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
		named := grid.NamedContingency{Name: "drawn"}
		for k, b := range all {
			if atBus := b.From == all[0].To || b.To == all[0].To; i < 4 && k < 2+i%2 || i >= 4 && atBus {
				named.Branches = append(named.Branches, b.ID)
			}
		}
		list = append(list, named)
	}
	return list
}

// Towers is a ring of four regions, each with a hub, a town behind two lines, and an idle bus between the two. Two ties
// lead from each hub to the next region's town. The first two regions' cheap power is held back by the named contingencies.
func Towers(loadMW float64) ([]*grid.Region, []grid.NamedContingency) {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for r := 1; r <= 4; r++ {
		hub, town, star, spur, next := 10*r+1, 10*r+2, 10*r+3, 10*r+4, 10*(r%4+1)+2
		for _, b := range []grid.Bus{{ID: hub}, {ID: town, LoadMW: loadMW}, {ID: star}, {ID: spur, LoadMW: 30}} {
			c.Buses, regionOf[b.ID] = append(c.Buses, grid.CaseBus{Bus: b}), r
		}
		c.Gens = append(c.Gens, grid.Gen{ID: 2*r - 1, Bus: hub, InService: true, MaxMW: 2000, C1: float64((r + 1) / 2 * 10), C2: 0.002},
			grid.Gen{ID: 2 * r, Bus: spur, InService: true, MaxMW: 50, C1: 90})
		for k, ends := range [][3]int{{hub, town, 900}, {hub, town, 900}, {hub, star, 0}, {town, star, 0}, {hub, next, 150 + r}, {hub, next, 160 + r},
			{town, spur, 20}, {town, spur, 25}, {town, spur, 25}} {
			c.Branches = append(c.Branches, grid.CaseBranch{ID: 9*(r-1) + k + 1, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.05, EmergencyMW: float64(ends[2])})
		}
	}
	return c.Split(regionOf), []grid.NamedContingency{
		{Name: "tower", Branches: []int{14, 15}},
		{Name: "transformer", Branches: []int{12, 13}},
		{Name: "two regions", Branches: []int{1, 19, 32}},
		{Name: "cuts off a region", Branches: []int{14, 15, 23, 24}},
		{Name: "feeders", Branches: []int{8, 9}},
		{Name: "other feeders", Branches: []int{26, 27}},
	}
}
