package interior

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// A BranchChange says which figures of a branch a region's new file changes. A signed stand-in has the region's
// outages and live ratings, which no file has. So only these figures of an enrolled one are the newer.
type BranchChange struct {
	Branch                               int
	Status, Reactance, Rating, Emergency bool
}

// Code implements wire.Value.
func (x *BranchChange) Code(c *wire.Coder) {
	wire.Uint(c, &x.Branch)
	c.Flags(&x.Status, &x.Reactance, &x.Rating, &x.Emergency)
}

// BranchChanges compares two files of a region. The first is nil for a newcomer.
func BranchChanges(before, after *grid.Region) (list []BranchChange) {
	if before == nil {
		return nil
	}
	branches := slices.Clone(after.Lines)
	for _, tie := range after.Ties {
		branches = append(branches, tie.Branch)
	}
	for _, is := range branches {
		if was := before.Branch(is.ID); was != nil && *was != is {
			list = append(list, BranchChange{
				Branch:    is.ID,
				Status:    was.InService != is.InService,
				Reactance: was.MWPerRad != is.MWPerRad || was.ShiftMW != is.ShiftMW,
				Rating:    was.LimitMW != is.LimitMW || was.AngleLimitMW != is.AngleLimitMW,
				Emergency: was.EmergencyMW != is.EmergencyMW,
			})
		}
	}
	return list
}

// TakeChanges gives x the figures that an enrolled stand-in says have changed. Both must have the same ties.
func (x *Fixed) TakeChanges(enrolled *Fixed) {
	own, changes := &x.Equipment, map[int]BranchChange{}
	for _, change := range enrolled.Changes {
		changes[change.Branch] = change
	}
	var lines []grid.Branch
	x.Open = slices.Clone(x.Open)
	for _, l := range enrolled.Equipment.Lines {
		if changes[l.ID].Status && own.Branch(l.ID) == nil {
			lines = append(lines, l)
			if i := slices.Index(x.Open, model.Ends{From: l.From, To: l.To}); i >= 0 {
				x.Open = slices.Delete(x.Open, i, i+1)
			}
		}
	}
	for _, l := range own.Lines {
		switch newer := enrolled.Equipment.Branch(l.ID); {
		case newer != nil:
			lines = append(lines, changes[l.ID].made(l, newer))
		case changes[l.ID].Status:
			x.Open = append(x.Open, model.Ends{From: l.From, To: l.To})
		default:
			lines = append(lines, l)
		}
	}
	slices.SortFunc(lines, func(a, b grid.Branch) int { return a.ID - b.ID })
	own.Lines = lines
	for i, tie := range own.Ties {
		if newer := enrolled.Equipment.Branch(tie.ID); newer != nil {
			own.Ties[i].Branch = changes[tie.ID].made(tie.Branch, newer)
		}
	}
}

// made returns b with the changed figures of a newer version.
func (x BranchChange) made(b grid.Branch, newer *grid.Branch) grid.Branch {
	if x.Status {
		b.InService = newer.InService
	}
	if x.Reactance {
		b.MWPerRad, b.ShiftMW = newer.MWPerRad, newer.ShiftMW
	}
	if x.Rating {
		b.LimitMW = newer.LimitMW
	}
	if x.Emergency {
		b.EmergencyMW = newer.EmergencyMW
	}
	return b
}
