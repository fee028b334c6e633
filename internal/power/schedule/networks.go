package schedule

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Networks lists the versions of a region that a row may be about. The one of the row's own interval comes first,
// and decides the order of the others. A number or a name means what it does in the first that has it.
type Networks func(interval int) []*grid.Region

// Always is the Networks of a region that never changes.
func Always(r *grid.Region) Networks {
	return func(int) []*grid.Region { return []*grid.Region{r} }
}

// equipment returns a way to get all that an interval's rows may mention.
func (networks Networks) equipment() func(interval int) *equipment {
	byFirst := map[*grid.Region]*equipment{}
	return func(interval int) *equipment {
		all := networks(interval)
		if byFirst[all[0]] == nil {
			e := equipmentOf(all[0])
			for _, r := range all[1:] {
				e = e.orElse(r)
			}
			for _, r := range all[1:] {
				former := grid.Names{
					Buses:    e.alias(r.Names.Buses, e.names.Bus),
					Gens:     e.alias(r.Names.Gens, e.names.Gen),
					Branches: e.alias(r.Names.Branches, e.names.Branch),
				}
				e.names = e.names.OrElse(former.Directory())
			}
			byFirst[all[0]] = e
		}
		return byFirst[all[0]]
	}
}

// orElse returns the equipment with whatever else a region has.
func (e *equipment) orElse(r *grid.Region) *equipment {
	both := equipmentOf(r)
	names := grid.Names{
		Buses:    unnumbered(r.Names.Buses, e.buses),
		Gens:     unnumbered(r.Names.Gens, e.gens),
		Branches: unnumbered(r.Names.Branches, e.branches),
	}
	both.names = e.names.OrElse(names.Directory())
	maps.Copy(both.buses, e.buses)
	maps.Copy(both.gens, e.gens)
	maps.Copy(both.branches, e.branches)
	maps.Copy(both.interfaces, e.interfaces)
	maps.Copy(both.links, e.links)
	maps.Copy(both.held, e.held)
	maps.Copy(both.outside, e.outside)
	return both
}

// unnumbered leaves out the names whose numbers are taken, since those may stand for something else.
func unnumbered[V any](names grid.NameList, taken map[int]V) grid.NameList {
	return slices.DeleteFunc(slices.Clone(names), func(n grid.Name) bool {
		_, is := taken[n.ID]
		return is
	})
}

// alias returns the names that an index lacks, each with a number that nothing has.
func (e *equipment) alias(names grid.NameList, known grid.Index) (former grid.NameList) {
	isFree := func(id int) bool {
		_, isBranch := e.branches[id]
		inUse := isBranch || e.gens[id] || e.buses[id]
		return !inUse && e.aliases[id] == 0
	}
	free := grid.MaxID
	for _, n := range names {
		if _, err := known.Find(n.Name); err == nil {
			continue
		}
		for !isFree(free) {
			free--
		}
		e.aliases[free] = n.ID
		former = append(former, grid.Name{ID: free, Name: n.Name})
	}
	return former
}
