package inputs

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Inputs are kept under the numbers of their equipment. A case that is cut again can give a number to
// something else: a new row moves all that follow it, and a new circuit can hash as an old one does.
// A planned outage would then open another line. So the store says what each number stood for.

const numberingKey = "numbering"

// A numbering says what each number stands for, by a list's noun and then by number.
type numbering map[string]map[int]equipment

type equipment struct {
	Buses [2]int `json:"at"`
	Name  string `json:"name,omitempty"`
}

func numberingOf(r *grid.Region) numbering {
	gens, branches := map[int]equipment{}, map[int]equipment{}
	for _, g := range r.Gens {
		gens[g.ID] = equipment{[2]int{g.Bus}, r.Names.Gens.Of(g.ID)}
	}
	addBranch := func(b grid.Branch) {
		branches[b.ID] = equipment{[2]int{min(b.From, b.To), max(b.From, b.To)}, r.Names.Branches.Of(b.ID)}
	}
	for _, line := range r.Lines {
		addBranch(line)
	}
	for _, tie := range r.Ties {
		addBranch(tie.Branch)
	}
	return numbering{"generator": gens, "branch": branches}
}

// reassigned returns the numbers that now stand for something else. Equipment may be renamed where it
// is, or be moved under its name, or leave the region: inputs for what has left are passed over.
func reassigned(was, is map[int]equipment) map[int]bool {
	named := map[string]bool{}
	for _, e := range is {
		named[e.Name] = e.Name != ""
	}
	changed := map[int]bool{}
	for id, old := range was {
		if now, inUse := is[id]; old.Name == "" || now.Name != old.Name {
			changed[id] = named[old.Name] || inUse && now.Buses != old.Buses
		}
	}
	maps.DeleteFunc(changed, func(_ int, is bool) bool { return !is })
	return changed
}

// checkNumbering sees that the inputs which were restored still mean what they did, and stores the new numbering.
func (s *Store) checkNumbering() error {
	var was numbering
	s.noted(numberingKey, &was) // a new store has none
	is := numberingOf(s.base)
	for i, l := range lists {
		changed := reassigned(was[l.noun], is[l.noun])
		if len(changed) == 0 {
			continue
		}
		isChanged := func(id int) bool { return changed[id] }
		held := map[string][]int{"in " + l.name + ".csv": s.sources[l.name].Numbered}
		for n, g := range s.given {
			held[fmt.Sprint("of interval ", n)] = l.ids(&g.Inputs)
		}
		for where, ids := range held {
			if at := slices.IndexFunc(ids, isChanged); at >= 0 {
				return fmt.Errorf("the agent holds %s %s for %s %d, but the region's file no longer gives "+
					"that number to the "+
					"same equipment: keep the old numbers, or %s", l.name, where, l.noun, ids[at], discardAdvice)
			}
		}
		for _, rows := range s.filed {
			// The file has a name there, which now leads elsewhere.
			if slices.ContainsFunc(l.ids(&rows.Inputs), isChanged) {
				s.unread(i)
				break
			}
		}
	}
	for noun, numbers := range was { // inputs for equipment that has left are still held
		for id, old := range numbers {
			if _, inUse := is[noun][id]; !inUse {
				is[noun][id] = old
			}
		}
	}
	s.note(numberingKey, is)
	return nil
}
