package grid

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// MaxNameBytes bounds the name of a bus, a generator or a branch.
const MaxNameBytes = 64

// Names are what people call some equipment. No calculation uses them. Each list
// is sorted by ID, and leaves out whatever has no name.
type Names struct {
	Buses    NameList `json:"buses,omitempty"`
	Gens     NameList `json:"generators,omitempty"`
	Branches NameList `json:"branches,omitempty"` // of a tie, only the name at its From end is made public
}

// A NameList has the names of one kind of equipment.
type NameList []Name

// A Name is that of the equipment with this ID.
type Name struct {
	ID   int    `json:"id"`
	Name string `json:"name"`
}

// Of returns the name of an ID, or "".
func (l NameList) Of(id int) string {
	if i, found := slices.BinarySearchFunc(l, id, func(n Name, id int) int { return n.ID - id }); found {
		return l[i].Name
	}
	return ""
}

// Equal reports whether two sets of names are the same.
func (n *Names) Equal(m *Names) bool {
	return slices.Equal(n.Buses, m.Buses) && slices.Equal(n.Gens, m.Gens) && slices.Equal(n.Branches, m.Branches)
}

// Check sees that the lists are in order, and name only what the functions accept.
func (n *Names) Check(bus, gen, branch func(id int) bool) error {
	return errors.Join(n.Buses.check("bus", bus), n.Gens.check("generator", gen), n.Branches.check("branch", branch))
}

func (l NameList) check(kind string, own func(id int) bool) error {
	for i, n := range l {
		switch {
		case i > 0 && n.ID <= l[i-1].ID:
			return fmt.Errorf("the name of %s %d is out of order; list names by rising number", kind, n.ID)
		case !own(n.ID):
			return fmt.Errorf("%s %d is not this region's to name", kind, n.ID)
		case n.Name == "" || len(n.Name) > MaxNameBytes || !utf8.ValidString(n.Name):
			return fmt.Errorf("the name of %s %d must be UTF-8 text of 1 to %d bytes", kind, n.ID, MaxNameBytes)
		}
	}
	return nil
}

// CheckNames sees that a valid region names only what is its own to name.
func (r *Region) CheckNames() error {
	return r.Names.Check(r.hasBus, func(id int) bool { return find(r.Gens, id) != nil }, r.HasBranch)
}

// PublicNames are the names that the region's enrolment gives. They leave out its own
// for the ties that start elsewhere, so that the pool has one name for each thing.
func (r *Region) PublicNames() Names {
	public := r.Names
	public.Branches = nil
	for _, n := range r.Names.Branches {
		if t := find(r.Ties, n.ID); t == nil || r.hasBus(t.From) {
			public.Branches = append(public.Branches, n)
		}
	}
	return public
}

// namesFor picks out the names that are a region's to give.
func (n *Names) namesFor(r *Region) (own Names) {
	add := func(list *NameList, from NameList, id int) {
		if name := from.Of(id); name != "" {
			*list = append(*list, Name{id, name})
		}
	}
	for _, b := range r.Buses {
		add(&own.Buses, n.Buses, b.ID)
	}
	for _, g := range r.Gens {
		add(&own.Gens, n.Gens, g.ID)
	}
	for _, l := range r.Lines {
		add(&own.Branches, n.Branches, l.ID)
	}
	for _, t := range r.Ties {
		add(&own.Branches, n.Branches, t.ID)
	}
	own.Branches.Sort()
	return own
}

// Sort puts the list in order of ID.
func (l NameList) Sort() { slices.SortFunc(l, func(a, b Name) int { return a.ID - b.ID }) }
