package register

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// The pool's map says which branches an interface has, and a region's file only gives limits for it.
// The map has the register's numbers and directions, so a branch that moves or is turned stays in it as it was.

func (m *matching) rewriteInterfaces() {
	r := m.Region
	for _, f := range m.next.Interfaces {
		r.Interfaces = append(r.Interfaces, m.askOfRedrawn(m.restateInterface(f)))
	}
	caseHasAny := slices.ContainsFunc(m.next.Interfaces, func(f grid.LimitedInterface) bool { return !f.IsAngleLimit() })
	for _, was := range m.old.Interfaces {
		if _, stays := interfaceIn(r, was.ID); stays || was.IsAngleLimit() {
			continue
		}
		was.Interface, _ = m.mapped(was.ID)
		if len(was.Branches) == 0 { // its limits would not count
			continue
		}
		// A RAW file has no interfaces, so its operator has put these limits in the region's file by hand.
		if !caseHasAny && !m.Numbered || m.askOfDropped(was) == Pool {
			r.Interfaces = append(r.Interfaces, was)
		}
	}
	slices.SortFunc(r.Interfaces, func(a, b grid.LimitedInterface) int { return a.ID - b.ID })
	m.listInterfaceChanges()
}

func (m *matching) restateInterface(f grid.LimitedInterface) grid.LimitedInterface {
	t := &m.tables[grid.BranchKind]
	if f.IsAngleLimit() { // its number is its branch's, and it always counts from→to
		branch := f.Branches[0]
		if t.isTurned(branch) {
			f.MinMW, f.MaxMW = 0-f.MaxMW, 0-f.MinMW
		}
		f.Interface = grid.Interface{ID: f.ID - branch + t.idOf(branch), Branches: []int{t.idOf(branch)}}
		return f
	}
	f.Branches = slices.Clone(f.Branches)
	for i, signed := range f.Branches {
		branch := max(signed, -signed)
		f.Branches[i] = t.idOf(branch)
		if (signed < 0) != t.isTurned(branch) {
			f.Branches[i] = -f.Branches[i]
		}
	}
	return f
}

func interfaceIn(r *grid.Region, id int) (grid.LimitedInterface, bool) {
	at := slices.IndexFunc(r.Interfaces, func(f grid.LimitedInterface) bool { return f.ID == id })
	if at < 0 {
		return grid.LimitedInterface{}, false
	}
	return r.Interfaces[at], true
}

// mapped is the part of an interface on the pool's map that is on the next file's branches.
func (m *matching) mapped(id int) (part grid.Interface, found bool) {
	at := slices.IndexFunc(m.Interfaces, func(f grid.Interface) bool { return f.ID == id })
	if at < 0 {
		return grid.Interface{ID: id}, false
	}
	return m.Interfaces[at].Within(m.Region.HasBranch), true
}

// Redraw returns a pool's map with a region's parts as its file has them, and lists the interfaces that that changes.
func Redraw(all []grid.Interface, next *grid.Region) (amended, changed []grid.Interface) {
	amended = slices.Clone(all)
	for _, f := range next.Interfaces {
		at, isMapped := slices.BinarySearchFunc(amended, f.ID, func(g grid.Interface, id int) int { return g.ID - id })
		switch {
		case len(f.Branches) == 0:
			continue
		case !isMapped && !f.MinMW.Finite() && !f.MaxMW.Finite():
			continue
		case !isMapped:
			amended = slices.Insert(amended, at, grid.Interface{ID: f.ID})
		case SameSum(amended[at].Within(next.HasBranch), f.Interface):
			continue
		}
		others := amended[at].Within(func(branch int) bool { return !next.HasBranch(branch) })
		amended[at].Branches = append(others.Branches, f.Branches...)
		changed = append(changed, amended[at])
	}
	return amended, changed
}

// SameSum reports whether two interfaces count the same flows, in whatever order.
func SameSum(a, b grid.Interface) bool {
	return slices.Equal(slices.Sorted(slices.Values(a.Branches)), slices.Sorted(slices.Values(b.Branches)))
}

// askOfRedrawn returns an interface of the case as the next file is to have it.
func (m *matching) askOfRedrawn(f grid.LimitedInterface) grid.LimitedInterface {
	mapped, isMapped := m.mapped(f.ID)
	switch {
	case isMapped && SameSum(mapped, f.Interface):
		f.Interface = mapped
	case !isMapped || f.IsAngleLimit():
	case Pool == m.ask(Question{Topic: Redrawing, Number: f.ID, Subject: fmt.Sprint("interface ", f.ID),
		Text: fmt.Sprintf("Which of the region's branches is interface %d to have?", f.ID),
		Choices: []Choice{
			{Case, fmt.Sprint(f.Branches, ", as in the case, so the amendment must redraw it")},
			{Pool, fmt.Sprint(mapped.Branches, ", as on the pool's map")}}}):
		f.Interface = mapped
	}
	return f
}

func (m *matching) askOfDropped(was grid.LimitedInterface) string {
	return m.ask(Question{Topic: Redrawing, Number: was.ID, Subject: fmt.Sprint("interface ", was.ID),
		Text:    fmt.Sprintf("Are the region's limits on interface %d to go? Only the pool's map still has it.", was.ID),
		Choices: []Choice{{Case, "drop them"}, {Pool, fmt.Sprintf("keep them, at %g to %g MW", was.MinMW, was.MaxMW)}}})
}
