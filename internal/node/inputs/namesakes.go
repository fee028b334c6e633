package inputs

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A row goes by the names in the region's present file. So an old one comes back under another number,
// if a newcomer gets the name of the unit or the branch that it was written for.

// namesakes tell whether a row's name may be one that it had for other equipment.
// Only the forms that its file uses count, since the units of a plant share a part of their names.
type namesakes struct {
	used map[wording]bool
	left map[wording][]span // the claims of the rows for equipment that has lost its number
}

// A wording is one form of a name, in one list's file.
type wording struct{ list, form string }

func namesakesIn(spans []span, f Files) namesakes {
	all := namesakes{map[wording]bool{}, map[wording][]span{}}
	for list, names := range f.Names {
		for _, name := range names {
			if forms := grid.NameForms(name); len(forms) > 0 {
				all.used[wording{list, forms[0]}] = true
			}
		}
	}
	for _, s := range spans {
		if was := s.For[0]; was != nil && slices.Contains([]standing{away, lapsed, misread}, s.Standing) {
			for _, w := range all.wordingsOf(s.topic, was) {
				all.left[w] = append(all.left[w], s)
			}
		}
	}
	return all
}

// wordingsOf lists the forms of something's name that a topic's file uses.
func (all namesakes) wordingsOf(t topic, m *meaning) (used []wording) {
	for _, form := range grid.NameForms(m.Name) {
		if w := (wording{lists[t.List].name, form}); all.used[w] {
			used = append(used, w)
		}
	}
	return used
}

func (all namesakes) of(t topic, named *meaning) (spans []span) {
	for _, w := range all.wordingsOf(t, named) {
		spans = append(spans, all.left[w]...)
	}
	return spans
}

// namesAnother reports whether a row that names something cannot be the one that has a claim.
func (all namesakes) namesAnother(t topic, held claim, named *meaning) bool {
	if !hasAnotherName(lists[t.List].noun, held.For[0], named) {
		return false
	}
	isShared := func(w wording) bool { return slices.Contains(grid.NameForms(named.Name), w.form) }
	return held.Standing == early ||
		(held.Standing == away || held.Standing == lapsed) && !slices.ContainsFunc(all.wordingsOf(t, held.For[0]), isShared)
}

// renamedAt has a lapsed claim keep up with the name of its equipment, which must not pass for a newcomer.
func (c claim) renamedAt(st *stage, t topic) claim {
	s := t.subjects()[0]
	if c.For[0] == nil || st.missed || s.noun != "generator" && s.noun != "branch" {
		return c
	}
	was := st.before.of(s)
	if was == nil && st.bringsFromElsewhere(s, c.For[0]) {
		was = c.For[0]
	}
	if c.For[0].isCalledAs(was) && st.numbering.fateOf(s, was) == stays && !st.hasMovedUp(s, was) && st.of(s).Name != was.Name {
		c.For[0] = st.of(s)
	}
	return c
}

// claimOf is for a row that is new under its number. named is nil unless the row has a name. If the row is only
// another's, read again, it does not get the fresh claim. It lapses if it is from before the present stage.
func (all namesakes) claimOf(e entry, named *meaning, earlier grid.Inputs, present *stage, fresh claim) claim {
	if named == nil {
		return fresh
	}
	l := lists[e.List]
	for _, was := range all.of(e.topic, named) {
		if was.IDs[0] == e.IDs[0] || was.IDs[1] != e.IDs[1] || e.interval < was.First || e.interval > was.Last {
			continue
		}
		at := slices.Index(l.topics(&earlier), was.IDs)
		switch {
		case at < 0 || l.figures(&earlier, at) != l.figures(e.in, e.at):
		case was.Standing == misread && l.name == "flows" && named.isTurnedFrom(was.For[0]):
			return was.lapsingAt(present)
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
