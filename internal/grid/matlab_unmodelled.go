package grid

import (
	"fmt"
	"slices"
	"strings"
)

// UnmodelledTables are the tables of a case that carry power or join buses, but
// that the DC model has no place for: HVDC links in MATPOWER's form, HVDC grids
// under both their usual pairs of names, and PowerModels' switches.
var UnmodelledTables = []string{"dcline", "branchdc", "convdc", "dcbranch", "dcconv", "switch"}

// An UnmodelledError says that a case has one of the UnmodelledTables.
type UnmodelledError struct{ Table string }

func (e *UnmodelledError) Error() string {
	return fmt.Sprintf("the case has a %s table, which is not modelled, so the answer would be for another grid", e.Table)
}

// unmodelled returns an error if t names such a table, unless it is to be ignored.
func (p *parser) unmodelled(t token) error {
	field, ok := strings.CutPrefix(t.text, p.result+".")
	field, _, _ = strings.Cut(field, ".")
	if !ok || !slices.Contains(UnmodelledTables, field) || slices.Contains(p.ignored, field) {
		return nil
	}
	return p.errorAt(t.line, "%w", &UnmodelledError{field})
}

// emptyAssignment reports whether the rest of a statement is "= []", with
// nothing but line ends and comments between the brackets.
func (p *parser) emptyAssignment() bool {
	if p.next().text != "=" || p.next().text != "[" {
		return false
	}
	t := p.next()
	for t.text == "\n" || t.text == ";" {
		t = p.next()
	}
	return t.text == "]" && p.next().endsStatement()
}
