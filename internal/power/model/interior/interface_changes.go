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

// angleLimited is the branch for whose angle limits some version of an interface stands, or 0.
func angleLimited(versions ...grid.LimitedInterface) int {
	if i := slices.IndexFunc(versions, grid.LimitedInterface.IsAngleLimit); i >= 0 {
		return versions[i].Branches[0]
	}
	return 0
}

// TakeInterfaceChanges follows TakeChanges, for the limits of interfaces. A signed limit that an earlier file had is no input,
// and takes the new file's. Any other stays, unless the new file has changed that limit too, or has another sum
// and does not say why. The tighter then holds.
func (x *Fixed) TakeInterfaceChanges(earlier, enrolled *Fixed) {
	x.Equipment.Interfaces = slices.Clone(x.Equipment.Interfaces)
	for i, signed := range x.Equipment.Interfaces {
		is, _ := interfaceIn(&enrolled.Equipment, signed.ID)
		if limited := angleLimited(signed, is); limited != 0 { // an open branch has no angle limit, so a stand-in gives none
			if b := x.Equipment.Branch(limited); b == nil || !b.InService {
				x.Equipment.Interfaces[i] = signed.Unlimited()
				continue
			}
			if b := enrolled.Equipment.Branch(limited); b == nil || !b.InService {
				continue
			}
		}
		f, change := signed, InterfaceChange{Was: is}
		inDoubt := haveNoCommonTerm(signed, is)
		if at := slices.IndexFunc(enrolled.Redrawn, func(c InterfaceChange) bool { return c.Was.ID == signed.ID }); at >= 0 {
			change, inDoubt = enrolled.Redrawn[at], false
		}
		if inDoubt || change.Was.MinMW != is.MinMW {
			f.MinMW = max(f.MinMW, is.MinMW)
		}
		if inDoubt || change.Was.MaxMW != is.MaxMW {
			f.MaxMW = min(f.MaxMW, is.MaxMW)
		}
		filed := []grid.LimitedInterface{change.Was}
		if len(earlier.Buses) > 0 {
			was, _ := interfaceIn(&earlier.Equipment, signed.ID)
			filed = append(filed, was)
		}
		for _, was := range filed {
			if signed.MinMW == was.MinMW {
				f.MinMW = is.MinMW
			}
			if signed.MaxMW == was.MaxMW {
				f.MaxMW = is.MaxMW
			}
		}
		if change.Replaced || f.MinMW > f.MaxMW {
			f.MinMW, f.MaxMW = is.MinMW, is.MaxMW
		}
		x.Equipment.Interfaces[i] = f
	}
}
