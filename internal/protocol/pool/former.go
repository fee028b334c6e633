package pool

import "slices"

// FormerOwners lists, in order, the other regions that had some of a region's generators or links under an earlier roster.
// A dispatch of that roster has their set points in those regions' parts. Without ramp limits nobody needs them, and it lists none.
func (r *Roster) FormerOwners(then *Roster, region int) (owners []int) {
	m := r.Member(Agent(region))
	if m == nil || then.Hash == r.Hash || r.Settings.Market.RampMinutes == 0 {
		return nil
	}
	gens, links := slices.Clone(m.Territory.Gens), slices.Clone(m.Territory.Links)
	if old := then.Member(m.Party); old != nil {
		gens, links = slices.DeleteFunc(gens, old.Territory.hasGen), slices.DeleteFunc(links, old.Territory.hasNumberOf)
	}
	for _, other := range then.Agents {
		if slices.ContainsFunc(gens, other.Territory.hasGen) || slices.ContainsFunc(links, other.Territory.hasNumberOf) {
			owners = append(owners, other.Party.ID)
		}
	}
	return owners
}

func (t *Territory) hasGen(gen int) bool {
	_, found := slices.BinarySearch(t.Gens, gen)
	return found
}
