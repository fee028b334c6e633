package inputs

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/schedule"
)

// A feed keeps its old rows, and one may name equipment that has since been renamed, or whose number has passed to
// something else. Such a row stays as the store has it, with its claim, and keeps out no file.
// But to pass over one that is new would lose an input.

// withFormer returns the files' rows, together with those under former names.
func (s *Store) withFormer(f Files) (schedule.Rows, error) {
	if len(f.Former) == 0 {
		return f.Rows, nil
	}
	all := schedule.Rows{}
	maps.Copy(all, f.Rows)
	for _, n := range slices.Sorted(maps.Keys(f.Former)) {
		rows, interval := all[n], uint64(n)
		isTaken := func(t topic) bool { return slices.Contains(lists[t.List].topics(&rows), t.IDs) }
		former := sift(f.Former[n], func(t topic) bool { return interval > s.past() || !isTaken(t) })
		for _, e := range entriesOf(interval, former) {
			if isTaken(e.topic) || !e.isAmong(s.filed[interval].Inputs) {
				return f.Rows, fmt.Errorf("%s.csv has a row for interval %d under a name that %v has only in another "+
					"version of the region's file", lists[e.List].name, n, e.subjects()[0])
			}
		}
		for _, l := range lists {
			l.join(&rows, &former)
		}
		all[n] = rows
	}
	return all, nil
}

// formerClaim is that of a row under a former name, which must never count for something else with its number.
func (c *course) formerClaim(held claim) claim {
	if held.Standing == misread || held.Standing != counts && held.Standing != lapsed && held.For[0] == nil {
		return held.lapsingAt(c.stages[len(c.through(0))-1])
	}
	return held
}
