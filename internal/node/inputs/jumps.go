package inputs

import (
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/node/inputs/plausible"
)

// The store remembers the jumps that it has turned away: see package plausible.

const refusedKey = "refused"

// Refusals implements plausible.Held.
func (c *contents) Refusals() map[string]plausible.Refusal {
	all := map[string]plausible.Refusal{}
	c.noted(refusedKey, &all)
	return all
}

// LastInputFor implements plausible.Held.
func (c *contents) LastInputFor(list string, id, first, last int) (found int) {
	if first > last {
		return 0
	}
	i, _ := listIndex(list)
	for _, source := range []map[uint64]lists.Packed{c.requested(), c.filed} {
		for n, in := range source {
			if int(n) < first || int(n) > last {
				continue
			}
			if ids := lists.All[i].IDs(&in.Inputs); slices.Contains(ids, id) || id == 0 && len(ids) > 0 {
				found = max(found, int(n))
			}
		}
	}
	return found
}

// noteRefusals stores the jumps for which inputs have just been turned away, if any.
func (s *Store) noteRefusals(err error) {
	failed, jumped := errors.AsType[plausible.JumpError](err)
	if !jumped {
		return
	}
	all := s.Refusals()
	maps.Copy(all, failed.Refusals)
	if !maps.Equal(all, s.Refusals()) {
		s.note(refusedKey, all)
		s.write()
	}
}
