package register

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// Files of inputs are read again and again, so a name that they use must go on finding the same piece.
// It passes to another only on the operator's word.

// name gives the next file its names of one kind. A piece that the case does not name keeps the name that it had.
func (m *matching) name(t *table) {
	names, inUse := m.Region.Names.Of(t.kind), map[string]bool{}
	for _, p := range slices.Concat(t.known, t.rows) {
		for _, form := range grid.NameForms(p.name) {
			inUse[form] = true
		}
	}
	needsKeys := m.Region.Register.FeedsUse == grid.FeedsUseKeys && (t.kind == grid.GenKind || t.kind == grid.BranchKind)
	for _, row := range t.rows {
		name := row.name
		if row.turned && row.keyed && row.mrid == "" {
			name = turnedName(name) // "205-101-1" would belie the direction that the branch keeps
		}
		if name == "" && row.match != nil {
			name = row.match.name
		}
		if name == "" && needsKeys {
			name = newKey(row, inUse)
		}
		if name != "" && !row.far {
			*names = append(*names, grid.Name{ID: row.id, Name: name})
		}
	}
	for _, n := range *m.next.Names.Of(t.kind) {
		if isEquivalent(t.kind, n.ID) {
			*names = append(*names, n)
		}
	}
	names.Sort()
}

// newKey names a piece as a RAW file would.
func newKey(row *piece, inUse map[string]bool) string {
	at := row.at
	if row.turned {
		at = [2]int{at[1], at[0]}
	}
	for circuit := 1; ; circuit++ {
		key, reversed := fmt.Sprintf("%d-%d-%d", at[0], at[1], circuit), fmt.Sprintf("%d-%d-%d", at[1], at[0], circuit)
		if at[1] == 0 {
			key = fmt.Sprintf("%d-%d", at[0], circuit)
		}
		if !inUse[key] && !inUse[reversed] {
			inUse[key] = true
			return key
		}
	}
}

// formsOf lists every form of a piece's name and keys, yielded or not.
func formsOf(r *grid.Region, k grid.Kind, id int) (forms []string) {
	for _, key := range append([]string{r.Names.Of(k).Of(id)}, r.Register.Entry(k, id).Keys...) {
		forms = append(forms, grid.NameForms(key)...)
	}
	slices.Sort(forms)
	return slices.Compact(forms)
}

// settleKeys sees to each form of a name that a piece gains, and that found another piece until now.
func (m *matching) settleKeys(k grid.Kind) {
	t, r := &m.tables[k], m.Region
	before, after := m.old.Index(k), r.Index(k)
	for _, row := range only(t.rows, func(row *piece) bool { return !row.far }) {
		name, oldName := r.Names.Of(k).Of(row.id), m.old.Names.Of(k).Of(row.id)
		if name == oldName && cmp.Or(row.name, name) == name {
			continue
		}
		for _, form := range slices.Concat(grid.NameForms(name), grid.NameForms(row.name)) {
			holder, err := before.Find(form)
			if err == nil && holder != row.id && !slices.Contains(grid.NameForms(oldName), form) {
				m.settleKey(t, row, form, holder)
			}
		}
	}
	// What only another file had comes last: a file from before the register may have had one name under two numbers.
	for _, p := range only(t.known, func(p *piece) bool { return r.IsRetired(k, p.id) }) {
		if m.old.Has(k, p.id) || m.old.IsRetired(k, p.id) {
			continue
		}
		for _, form := range formsOf(r, k, p.id) {
			if _, err := after.Find(form); err != nil {
				m.yield(k, p.id, form, true)
			}
		}
	}
}

func (m *matching) settleKey(t *table, row *piece, form string, holder int) {
	k, r := t.kind, m.Region
	forms := grid.NameForms(row.name)
	onlyItsBus := k == grid.GenKind && row.keyed && row.mrid == "" && form != forms[0] && form != forms[len(forms)-1]
	answer := Stays
	// If the holder is still called so, or the form is only the name of a unit's bus, no feed can mean the row by it.
	holderKeepsIt := slices.Contains(grid.NameForms(r.Names.Of(k).Of(holder)), form) || onlyItsBus && !r.Has(k, holder)
	if !holderKeepsIt {
		subject := fmt.Sprintf("name of %s %d from %d", k, row.id, holder)
		if slices.ContainsFunc(m.Questions, func(q Question) bool { return q.Subject == subject }) {
			return
		}
		answer = m.ask(Question{Topic: Naming, Kind: k, Number: row.inCase, Subject: subject,
			Text: fmt.Sprintf("What is “%s” to mean in inputs? It has meant %s, and the case gives it to %s.",
				form, r.Label(k, holder), r.Label(k, row.id)),
			Choices: []Choice{
				{Passes, fmt.Sprintf("%s %d, once this file is in force", k, row.id)},
				{Stays, fmt.Sprintf("%s %d for good, so inputs must give %[1]s %[3]d by its number", k, holder, row.id)}}})
	}
	m.yield(k, row.id, form, answer != Passes)
	m.yield(k, holder, form, answer == Passes)
	if answer == Passes && !slices.Contains(m.Passed, form) {
		m.Passed = append(m.Passed, form)
	}
}

// yield has a form of a piece's keys find it no more, or find it again.
func (m *matching) yield(k grid.Kind, id int, form string, yields bool) {
	entries := m.Region.Register.Of(k)
	at, found := slices.BinarySearchFunc(*entries, id, func(e grid.Entry, id int) int { return e.ID - id })
	if !found && !yields {
		return
	}
	if !found {
		*entries = slices.Insert(*entries, at, grid.Entry{ID: id})
	}
	e := &(*entries)[at]
	e.Yields = withoutKey(e.Yields, form)
	if yields {
		e.Yields = append(e.Yields, form)
	}
}

// FirstMentioned returns the first of some Passed names that is a value in a table of inputs.
func FirstMentioned(table []byte, names []string) (string, bool) {
	for _, name := range names {
		spaced := strings.ReplaceAll(regexp.QuoteMeta(name), " ", `\s+`)
		if regexp.MustCompile(`(?im)(^|[,;|"\t])\s*` + spaced + `\s*($|[,;|"\t])`).Match(table) {
			return name, true
		}
	}
	return "", false
}
