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
	Moved                                bool         // it has other ends, and is known to be the same branch
	Limits                               *LimitChange // of a branch that is not replaced, if Rating or Emergency is set
}

// A LimitChange tells a signed limit that was the last file's from one that an input gave.
type LimitChange struct {
	Was    model.Rating // with the angle limit, as a stand-in has it
	MostMW float64      // what the change leaves of an input's rating, or 0 for all
}

// Code implements wire.Value.
func (x *LimitChange) Code(c *wire.Coder) {
	for _, mw := range []*float64{&x.Was.LimitMW, &x.Was.EmergencyMW, &x.MostMW} {
		c.Float(mw)
		if *mw < 0 || *mw > grid.MaxMW {
			c.Fail("a rating is out of range")
		}
	}
}

// Code implements wire.Value.
func (x *BranchChange) Code(c *wire.Coder) {
	wire.Uint(c, &x.Branch)
	hasLimits := x.Limits != nil
	c.Flags(&x.Status, &x.Reactance, &x.Rating, &x.Emergency, &x.Moved, &hasLimits)
	if hasLimits {
		wire.Ref(c, &x.Limits)
	}
}

// BranchChanges compares two files of a region. The first is nil for a newcomer.
func BranchChanges(before, after *grid.Region) (list []BranchChange) {
	if before == nil {
		return nil
	}
	old, now := landmarksOf(before), landmarksOf(after)
	for _, is := range branchesOf(after) {
		was := before.Branch(is.ID)
		if was == nil || *was == is {
			continue
		}
		change := changeOf(was, &is)
		if change.Rating || change.Emergency {
			change.Limits = &LimitChange{model.Rating{LimitMW: was.KeptLimitMW(), EmergencyMW: was.EmergencyMW}, is.AngleLimitMW}
			if was.LimitMW != is.LimitMW {
				change.Limits.MostMW = is.KeptLimitMW()
			}
		}
		switch moveOf(old, now, was, &is) {
		case moved:
			change.Moved = true
		case replaced:
			change = BranchChange{Branch: is.ID, Status: true, Reactance: true, Rating: true, Emergency: true}
		}
		list = append(list, change)
	}
	return list
}

func changeOf(was, is *grid.Branch) BranchChange {
	return BranchChange{
		Branch:    is.ID,
		Status:    was.InService != is.InService,
		Reactance: was.MWPerRad != is.MWPerRad || was.ShiftMW != is.ShiftMW,
		Rating:    was.LimitMW != is.LimitMW || was.AngleLimitMW != is.AngleLimitMW,
		Emergency: was.EmergencyMW != is.EmergencyMW,
	}
}

// Branches has all that x describes, by ID. Only an enrolled stand-in describes its open lines.
func (x *Fixed) Branches() map[int]*grid.Branch {
	all := map[int]*grid.Branch{}
	for _, l := range slices.Concat(x.Out, x.Equipment.Lines) {
		all[l.ID] = &l
	}
	for _, tie := range x.Equipment.Ties {
		all[tie.ID] = &tie.Branch
	}
	return all
}

// TakeChanges gives x the figures of a newly enrolled stand-in that are newer than its own. Both must have the same ties.
// Those are the figures that it says have changed, and those that x still has as an earlier one did, which may be empty.
// So it does not matter how many files came between, or how they were put in place.
func (x *Fixed) TakeChanges(earlier, enrolled *Fixed) {
	signed, was, is, changes := x.Branches(), earlier.Branches(), enrolled.Branches(), map[int]BranchChange{}
	for _, change := range enrolled.Changes {
		changes[change.Branch] = change
	}
	renewed := func(b grid.Branch) grid.Branch {
		if is[b.ID] == nil {
			return b
		}
		if filed := was[b.ID]; filed != nil {
			live := changeOf(filed, &b)
			b = BranchChange{Status: !live.Status, Reactance: !live.Reactance, Rating: !live.Rating, Emergency: !live.Emergency}.made(b, is[b.ID])
		}
		return changes[b.ID].made(b, is[b.ID])
	}
	own, lines := &x.Equipment, []grid.Branch(nil)
	x.Open = slices.Clone(x.Open)
	for _, l := range enrolled.Equipment.Lines {
		if signed[l.ID] == nil && renewed(grid.Branch{ID: l.ID}).InService {
			lines = append(lines, l)
			if i := slices.Index(x.Open, model.Ends{From: l.From, To: l.To}); i >= 0 {
				x.Open = slices.Delete(x.Open, i, i+1)
			}
		}
	}
	for _, l := range own.Lines {
		if newer := renewed(l); newer.InService && newer.Validate() == nil { // the file may have figures that only an open line can
			lines = append(lines, newer)
		} else {
			x.Open = append(x.Open, model.Ends{From: l.From, To: l.To})
		}
	}
	slices.SortFunc(lines, func(a, b grid.Branch) int { return a.ID - b.ID })
	own.Lines = lines
	for i, tie := range own.Ties {
		own.Ties[i].Branch = renewed(tie.Branch)
	}
}

// made returns b with the changed figures of a newer version. A rating that the last file did not have is only ever lowered.
func (x BranchChange) made(b grid.Branch, newer *grid.Branch) grid.Branch {
	if x.Status {
		b.InService = newer.InService
	}
	if x.Reactance {
		b.MWPerRad, b.ShiftMW = newer.MWPerRad, newer.ShiftMW
	}
	next := model.RatingOf(newer)
	if l := x.Limits; l != nil {
		lower := model.RatingOf(&b).Lower(model.Rating{LimitMW: l.MostMW, EmergencyMW: next.EmergencyMW})
		if b.LimitMW != l.Was.LimitMW {
			next.LimitMW = lower.LimitMW
		}
		if b.EmergencyMW != l.Was.EmergencyMW {
			next.EmergencyMW = lower.EmergencyMW
		}
	}
	if x.Rating {
		b.LimitMW = next.LimitMW
	}
	if x.Emergency {
		b.EmergencyMW = next.EmergencyMW
	}
	return b
}
