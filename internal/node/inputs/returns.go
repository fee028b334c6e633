package inputs

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A file that calls off some equipment's going lets that keep its inputs. But its amendment may be made too late, and
// then the equipment has gone and come back. The file cannot know that. So the store records it, as the file comes into force.

const returnsKey = "returns"

// A comeback is the return of a piece of equipment that its file takes never to have left.
type comeback struct {
	Kind grid.Kind `json:"kind"`
	ID   int       `json:"id"`
	From uint64    `json:"from"`
	Lent bool      `json:"lent,omitempty"` // another region has had it
}

// returns are what the vault says of such equipment in the present file.
type returns []comeback

// noteReturns is for a file that comes into force.
func (s *Store) noteReturns() {
	if was := s.notedFile(); was == s.rules.RegionFile || was.IsZero() {
		return
	}
	from := s.past() + 1
	if scheduled := s.outlook.Present.From; scheduled != 0 {
		from = max(scheduled, s.lastBid().Interval+1)
	}
	all := slices.DeleteFunc(slices.Clone(s.returns), func(c comeback) bool { return !s.base.Counts(c.Kind, c.ID, c.From) })
	since := s.filesUntil(from)
	for _, k := range grid.Kinds {
		for _, e := range *s.base.Register.Of(k) {
			hasLeft := func(file *grid.Region) bool { return !file.Has(k, e.ID) }
			if e.Stays && s.base.Has(k, e.ID) && slices.ContainsFunc(since, hasLeft) {
				all = append(all, comeback{k, e.ID, from, s.outlook.wasAnothers(k, e.ID)})
			}
		}
	}
	s.returns = all
	if len(all) == 0 {
		s.forget(returnsKey)
		return
	}
	s.note(returnsKey, all)
}

// filesUntil has the file that the store last went by, and any whose time came after its last bid and before an interval.
// The rosters do not show whether one of those was called off before its time, so it counts as having been in force.
func (s *Store) filesUntil(interval uint64) []*grid.Region {
	files := []*grid.Region{s.notedRegion()}
	for _, t := range s.outlook.Passed {
		if s.lastBid().Interval < t.From && t.From < interval {
			files = append(files, t.Region)
		}
	}
	return files
}

// wasAnothers reports whether another region has ever enrolled a bus or a generator.
func (o *Outlook) wasAnothers(k grid.Kind, id int) bool {
	return slices.ContainsFunc(o.Others, func(m *pool.Member) bool {
		return k == grid.BusKind && m.Territory.HasBus(id) || k == grid.GenKind && slices.Contains(m.Territory.Gens, id)
	})
}

// dated returns a file as it would be, had it been cut for the intervals in which its equipment came back.
func (all returns) dated(file *grid.Region) *grid.Region {
	if len(all) == 0 {
		return file
	}
	dated := *file
	for _, k := range grid.Kinds {
		*dated.Register.Of(k) = slices.Clone(*file.Register.Of(k))
	}
	for _, c := range all {
		entries := *dated.Register.Of(c.Kind)
		at, found := slices.BinarySearchFunc(entries, c.ID, func(e grid.Entry, id int) int { return e.ID - id })
		if found && entries[at].InputsFrom < c.From {
			e := &entries[at]
			e.InputsFrom, e.Transferred, e.Added = c.From, c.Lent, !c.Lent
		}
	}
	return &dated
}

// dated returns a file whose inputs_from go by what has really happened, where that was not what it was cut for.
func (c *contents) dated(file *grid.Region) *grid.Region {
	return c.remodelled.dated(c.returns.dated(file))
}
