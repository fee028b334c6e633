package inputs

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A gateway's load adds up with the other members' only under the model of the outside that it was given for.
// A file says from which interval it is meant to hold, but its amendment may be made later than that. The inputs of the
// meantime have then been bid under the old model. So the store records how long that lasted, as the new one comes into force.

const remodelledKey = "remodelled"

// remodelled is what the vault says of the last change to the model of the outside.
type remodelled struct {
	Model string `json:"model"`
	// From follows the last interval that the region bid under another model.
	From uint64 `json:"from"`
	// IDs has, by kind, all that stands for the outside under either.
	IDs [len(grid.Kinds)][]int `json:"ids"`
}

// noteRemodelled is for a file that comes into force.
func (s *Store) noteRemodelled() {
	last := s.lastBid()
	bidOn := s.versionOf(&s.contents, last.RegionFile)
	if bidOn == nil || bidOn.OutsideModel() == s.base.OutsideModel() {
		return
	}
	s.remodelled = remodelled{Model: s.base.OutsideModel(), From: last.Interval + 1}
	for _, k := range grid.Kinds {
		s.remodelled.IDs[k] = grid.ForOutside(k, bidOn, s.base)
	}
	s.note(remodelledKey, s.remodelled)
}

// dated returns a file whose inputs_from are as late as its model of the outside really came.
func (m *remodelled) dated(file *grid.Region) *grid.Region {
	if m.From == 0 || m.Model != file.OutsideModel() {
		return file
	}
	dated := *file
	for _, k := range grid.Kinds {
		entries := slices.Clone(*file.Register.Of(k))
		for i, e := range entries {
			if _, found := slices.BinarySearch(m.IDs[k], e.ID); found {
				entries[i].InputsFrom = max(e.InputsFrom, m.From)
			}
		}
		*dated.Register.Of(k) = entries
	}
	return &dated
}
