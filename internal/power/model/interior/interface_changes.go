package interior

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// An InterfaceChange is for an interface that a region's new file adds, drops, redraws or gives other limits.
type InterfaceChange struct {
	Was      grid.LimitedInterface // as the last file limited it, without its branches
	Replaced bool                  // no input for that number outlasts the change
}

// Code implements wire.Value.
func (x *InterfaceChange) Code(c *wire.Coder) {
	model.CodeLimitedInterface(c, &x.Was)
	c.Bool(&x.Replaced)
}

// InterfaceChanges compares two files of a region. The first is nil for a newcomer.
func InterfaceChanges(before, after *grid.Region) (list []InterfaceChange) {
	if before == nil {
		return nil
	}
	turned := func(branch int) bool {
		was, is := before.Branch(branch), after.Branch(branch)
		return was != nil && is != nil && (was.From == is.To || was.To == is.From)
	}
	var ids []int
	for _, f := range slices.Concat(before.Interfaces, after.Interfaces) {
		ids = append(ids, f.ID)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		was, _ := interfaceIn(before, id)
		is, stays := interfaceIn(after, id)
		if was.Equal(is) {
			continue
		}
		followsATurn := slices.ContainsFunc(was.Branches, func(b int) bool { return slices.Contains(is.Branches, -b) && turned(max(b, -b)) })
		replaced := !stays || haveNoCommonTerm(was, is) && !followsATurn
		was.Branches = nil
		list = append(list, InterfaceChange{was, replaced})
	}
	return list
}

// interfaceIn returns one with no limits and no branches if the region lacks it.
func interfaceIn(r *grid.Region, id int) (grid.LimitedInterface, bool) {
	if i := slices.IndexFunc(r.Interfaces, func(f grid.LimitedInterface) bool { return f.ID == id }); i >= 0 {
		return r.Interfaces[i], true
	}
	return grid.Interface{ID: id}.Unlimited(), false
}

// haveNoCommonTerm reports whether two sums both have branches, and share none with the same sign.
func haveNoCommonTerm(a, b grid.LimitedInterface) bool {
	shared := func(branch int) bool { return slices.Contains(b.Branches, branch) }
	return len(a.Branches) > 0 && len(b.Branches) > 0 && !slices.ContainsFunc(a.Branches, shared)
}

// TakeInterfaceChanges follows TakeChanges, for the limits of interfaces. Any signed limit may be an input, so it stays.
// The tighter holds if the new file has changed that limit, or has another sum and does not say why.
// Signed limits that a former file had give way only if they cross the new ones, or stand for angle limits, which follow their branch.
func (x *Fixed) TakeInterfaceChanges(earlier, enrolled *Fixed) {
	x.Equipment.Interfaces = slices.Clone(x.Equipment.Interfaces)
	for i, signed := range x.Equipment.Interfaces {
		is, _ := interfaceIn(&enrolled.Equipment, signed.ID)
		angle := signed.IsAngleLimit() || is.IsAngleLimit()
		f, change := signed, InterfaceChange{Was: is}
		inDoubt := haveNoCommonTerm(signed, is)
		if at := slices.IndexFunc(enrolled.Redrawn, func(c InterfaceChange) bool { return c.Was.ID == signed.ID }); at >= 0 {
			change, inDoubt = enrolled.Redrawn[at], false
		}
		inDoubt = inDoubt || angle // the branch may have been open, and then nothing was signed
		filed, asFiled := []grid.LimitedInterface{change.Was}, false
		if len(earlier.Buses) > 0 {
			was, _ := interfaceIn(&earlier.Equipment, signed.ID)
			filed = append(filed, was)
		}
		for _, was := range filed {
			if inDoubt || was.MinMW != is.MinMW {
				f.MinMW = max(f.MinMW, is.MinMW)
			}
			if inDoubt || was.MaxMW != is.MaxMW {
				f.MaxMW = min(f.MaxMW, is.MaxMW)
			}
			asFiled = asFiled || signed.MinMW == was.MinMW && signed.MaxMW == was.MaxMW
		}
		switch cross := f.MinMW > f.MaxMW; {
		case change.Replaced, asFiled && (cross || angle):
			f.MinMW, f.MaxMW = is.MinMW, is.MaxMW
		case cross:
			f = signed
		}
		x.Equipment.Interfaces[i] = f
	}
}

// LiftOpenAngleLimits takes the angle limits off open branches. An enrolled stand-in has them, since an input may close one.
// Its sums leave out its open lines, so only the pool's map shows which they are. x must have its own list of interfaces.
func (x *Fixed) LiftOpenAngleLimits(mapped []grid.Interface) {
	for _, m := range mapped {
		if !m.IsAngleLimit() {
			continue
		}
		b, i := x.Equipment.Branch(m.Branches[0]), slices.IndexFunc(x.Equipment.Interfaces, func(f grid.LimitedInterface) bool { return f.ID == m.ID })
		if i >= 0 && (b == nil || !b.InService) {
			x.Equipment.Interfaces[i] = x.Equipment.Interfaces[i].Unlimited()
		}
	}
}
