package register

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Foreign is what a roster or an enrolment shows of another region's equipment.
type Foreign struct {
	Kind   grid.Kind
	ID     int
	Region int
	Name   string
	At     [2]int // zero for a line, whose ends are not public
}

// ForeignIn lists all that another region's file has, for an operator who is shown that.
func ForeignIn(r *grid.Region) (all []Foreign) {
	for _, k := range grid.Kinds {
		for _, listed := range r.Places(k) {
			all = append(all, Foreign{k, listed.ID, r.ID, r.Names.Of(k).Of(listed.ID), listed.At})
		}
	}
	return all
}

// foreign has the pieces of one kind that other regions have enrolled, by number.
func (m *matching) foreign(t *table) map[int]*piece {
	all := map[int]*piece{}
	for _, f := range m.Foreign {
		if f.Kind != t.kind || isEquivalent(f.Kind, f.ID) {
			continue
		}
		if all[f.ID] == nil {
			all[f.ID] = &piece{id: f.ID, inCase: f.ID, owner: f.Region}
		}
		p := all[f.ID]
		p.at, p.name = cmp.Or(p.at, f.At), cmp.Or(p.name, f.Name) // only one end names a tie
	}
	return all
}

// adopt gives the rows that are left the numbers under which other regions have them: what changes hands,
// and a new tie that the neighbour has enrolled first.
func (m *matching) adopt(t *table) {
	rows := only(t.rows, isOpen)
	if len(rows) == 0 {
		return
	}
	answered := map[int]bool{}
	for _, row := range t.rows {
		answered[row.id] = true
	}
	var theirs []*piece
	for id, p := range t.foreign {
		if own := t.byID[id]; !answered[id] && (own == nil || own.open() && own.retired) {
			p.readName(t.kind, m.tables[grid.BusKind].idOf)
			theirs = append(theirs, p)
		}
	}
	slices.SortFunc(theirs, func(a, b *piece) int { return a.id - b.id })
	named, placed, here := group(theirs, keyOf), group(theirs, (*piece).place), group(rows, (*piece).place)
	taken := func(row *piece, p *piece) {
		row.id, row.settled, p.settled = p.id, true, true
		if own := t.byID[p.id]; own != nil {
			pair(own, row)
		}
	}
	for _, row := range rows {
		former := m.formerOwner(row)
		samePlace := func(p *piece) bool {
			return p.open() && (p.place() == row.place() || p.at == [2]int{} && p.owner == former)
		}
		byName, byPlace := only(named[row.key], samePlace), only(placed[row.place()], isOpen)
		byRow := only(theirs, func(p *piece) bool { return p.id == row.inCase && samePlace(p) })
		switch {
		case len(byName) == 1:
			taken(row, byName[0])
		case len(byRow) == 1 && m.SameRows:
			taken(row, byRow[0])
		case len(byPlace) == 1 && len(here[row.place()]) == 1:
			taken(row, byPlace[0])
		case len(byPlace) > 0 || former != 0 && t.kind == grid.BranchKind && !row.keyed:
			m.askWhich(t, row, "Another region may have had it. If so, give its number there.", append(byRow, byPlace...)...)
		case len(only(named[row.key], isOpen)) > 0 && t.kind == grid.GenKind:
			m.askWhich(t, row, "Another region has a unit of that name.", only(named[row.key], isOpen)...)
		case m.Numbered && t.foreign[row.inCase] != nil:
			m.askWhich(t, row, "Another region has that number.", t.foreign[row.inCase])
		}
	}
}

// formerOwner is the region that has enrolled every bus of a row, or 0.
func (m *matching) formerOwner(row *piece) int {
	owner := m.busOwners[row.at[0]]
	if row.at[1] != 0 && m.busOwners[row.at[1]] != owner {
		return 0
	}
	return owner
}
