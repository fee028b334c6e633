package inputs

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A row goes by the names in the region's present file. So an old one comes back under another number,
// if a newcomer gets the name of the unit or the branch that it was written for.

// namesakes are the claims of the rows for equipment that has lost its number, by each form of its name.
type namesakes map[string][]span

func namesakesIn(spans []span) namesakes {
	all := namesakes{}
	for _, s := range spans {
		if was := s.For[0]; was != nil && slices.Contains([]standing{away, lapsed, misread}, s.Standing) {
			for _, form := range grid.NameForms(was.Name) {
				all[form] = append(all[form], s)
			}
		}
	}
	return all
}

func (all namesakes) of(named *meaning) (spans []span) {
	for _, form := range grid.NameForms(named.Name) {
		spans = append(spans, all[form]...)
	}
	return spans
}

// namesAnother reports whether a row that names something cannot be the one that has the claim.
func (c claim) namesAnother(noun string, named *meaning) bool {
	if !hasAnotherName(noun, c.For[0], named) {
		return false
	}
	isShared := func(form string) bool { return slices.Contains(grid.NameForms(named.Name), form) }
	return c.Standing == early || (c.Standing == away || c.Standing == lapsed) && !slices.ContainsFunc(grid.NameForms(c.For[0].Name), isShared)
}

// claimOf is for a row that is new under its number. named is nil unless the row has a name. If the row is only
// another's, read again, it does not get the fresh claim. It lapses if it is from before the present stage.
func (all namesakes) claimOf(e entry, named *meaning, earlier grid.Inputs, present *stage, fresh claim) claim {
	if named == nil {
		return fresh
	}
	l := lists[e.List]
	for _, was := range all.of(named) {
		if was.List != e.List || was.IDs[0] == e.IDs[0] || was.IDs[1] != e.IDs[1] || e.interval < was.First || e.interval > was.Last {
			continue
		}
		at := slices.Index(l.topics(&earlier), was.IDs)
		switch {
		case at < 0 || l.figures(&earlier, at) != l.figures(e.in, e.at):
		case was.Standing == misread && slices.Equal(was.For[0].At, named.At): // it has only got another number
		case was.Standing != misread && l.has(e.in, &earlier, at): // the old row is still there
		case was.Standing != misread && e.interval < present.from:
			return was.lapsingAt(present)
		default:
			return claim{Standing: doubted, Or: e.IDs}
		}
	}
	return fresh
}
