package schedule

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Networks lists the versions of a region that a row may be about. The one of the row's own interval comes first,
// and decides the order of the others. A name means what it does in the first that has it.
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
			// A register lists all that the files before it had, and a folder gains one each week.
			isListed := func(r *grid.Region) bool {
				return r.Register.Edition != "" && r.Register.Serial < all[0].Register.Serial
			}
			others := slices.DeleteFunc(slices.Clone(all[1:]), isListed)
			for _, r := range others {
				e.add(r, all[0])
			}
			for _, r := range append(others, all[0]) {
				e.addRetired(r)
			}
			byFirst[all[0]] = e
		}
		return byFirst[all[0]]
	}
}

// add gives the equipment of a region whatever else another version has.
func (e *equipment) add(version, region *grid.Region) {
	other := equipmentOf(withoutReusedNames(version, region))
	e.names = e.names.OrElse(other.names)
	addMissing(e.buses, other.buses)
	addMissing(e.gens, other.gens)
	addMissing(e.branches, other.branches)
	addMissing(e.interfaces, other.interfaces)
	addMissing(e.links, other.links)
	addMissing(e.held, other.held)
	addMissing(e.outside, other.outside)
}

func addMissing[V any](to, from map[int]V) {
	maps.Copy(from, to)
	maps.Copy(to, from)
}

// withoutReusedNames is for a version from before format 5, whose numbers may have gone to other equipment since.
// It leaves out the names of whatever is not where the region has that number.
func withoutReusedNames(version, region *grid.Region) *grid.Region {
	if version.Register.Edition != "" {
		return version
	}
	kept := *version
	for _, k := range grid.Kinds {
		places := map[int][2]int{}
		for _, p := range region.Places(k) {
			places[p.ID] = p.At
		}
		reused := map[int]bool{}
		for _, p := range version.Places(k) {
			at, listed := places[p.ID]
			reused[p.ID] = listed && at != p.At
		}
		names := kept.Names.Of(k)
		*names = slices.DeleteFunc(slices.Clone(*names), func(n grid.Name) bool { return reused[n.ID] })
	}
	return &kept
}
