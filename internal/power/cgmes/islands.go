package cgmes

import "slices"

// An island is some buses of one region that branches in service join.
type island struct {
	buses    []*bus
	branches []*branch // in the order in which a search from the first bus meets them
}

func (b *builder) islands() (all []island) {
	ending := map[*bus][]*branch{}
	for _, line := range b.branches {
		if line.InService {
			ending[line.from], ending[line.to] = append(ending[line.from], line), append(ending[line.to], line)
		}
	}
	met, crossed := map[*bus]bool{}, map[*branch]bool{}
	for _, first := range b.buses {
		if met[first] {
			continue
		}
		found := island{buses: []*bus{first}}
		met[first] = true
		for i := 0; i < len(found.buses); i++ {
			for _, line := range ending[found.buses[i]] {
				if !crossed[line] {
					crossed[line], found.branches = true, append(found.branches, line)
				}
				for _, end := range []*bus{line.from, line.to} {
					if !met[end] {
						met[end], found.buses = true, append(found.buses, end)
					}
				}
			}
		}
		all = append(all, found)
	}
	return all
}

// A balance says what an island, or a region, has on each side.
type balance struct{ hasUnit, hasTie, draws, feeds bool }

func (s *balance) isFed() bool  { return s.hasUnit || s.hasTie || s.draws && s.feeds }
func (s *balance) isUsed() bool { return s.hasTie || s.draws || s.feeds }

// restIslands treats what is cut off as a power flow does. SSH goes on giving a p to a load that nothing feeds, and
// 2.4.15 has no way to say that a unit is off but to open a switch somewhere between it and the grid.
// A region that is all like that is left as it is, since its inputs may be meant to complete it.
func (b *builder) restIslands() {
	of, regions := map[*bus]*balance{}, map[int][]*balance{}
	for _, island := range b.islands() {
		s := &balance{hasTie: slices.ContainsFunc(island.buses, func(at *bus) bool { return at.isShared })}
		for _, at := range island.buses {
			of[at] = s
		}
		regions[island.buses[0].region] = append(regions[island.buses[0].region], s)
	}
	for _, u := range b.units {
		of[u.at].hasUnit = of[u.at].hasUnit || u.InService
	}
	for _, d := range b.demands {
		s, mw := of[d.at], d.loadMW+d.shuntMW
		s.draws, s.feeds = s.draws || mw > 0, s.feeds || mw < 0
	}
	works := map[int]bool{}
	for region, all := range regions {
		works[region] = slices.ContainsFunc(all, func(s *balance) bool { return s.isFed() && s.isUsed() })
	}
	for _, u := range b.units {
		if u.InService && works[u.region] && !of[u.at].isUsed() {
			u.InService = false
			b.remark("these units are cut off from every load, and are taken to be off", u.object)
		}
	}
	for _, d := range b.demands {
		if of[d.at].isFed() || !works[d.at.region] {
			d.at.loadMW += d.loadMW
			d.at.shuntMW += d.shuntMW
		} else if d.loadMW != 0 {
			b.remark("these loads are cut off from every source, and are left out", d.object)
		}
	}
}
