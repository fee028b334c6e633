package pool

import "slices"

// FormerOwners lists, in order, the other regions that had some of a region's generators under an earlier roster.
// A dispatch of that roster has those generators' set points in their parts. Without ramp limits nobody needs them, and it lists none.
func (r *Roster) FormerOwners(then *Roster, region int) (owners []int) {
	m := r.Member(Agent(region))
	if m == nil || then.Hash == r.Hash || r.Settings.Market.RampMinutes == 0 {
		return nil
	}
	gained := slices.Clone(m.Territory.Gens)
	if old := then.Member(m.Party); old != nil {
		gained = slices.DeleteFunc(gained, old.Territory.hasGen)
	}
	for _, other := range then.Agents {
		if slices.ContainsFunc(gained, other.Territory.hasGen) {
			owners = append(owners, other.Party.ID)
		}
	}
	return owners
}

func (t *Territory) hasGen(gen int) bool {
	_, found := slices.BinarySearch(t.Gens, gen)
	return found
}
