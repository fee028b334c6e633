package casefile

import (
	"fmt"
	"slices"
	"strings"
)

// UnmodelledTables are those that a case may be read without: the ones that must be, and then some that need not.
var UnmodelledTables = append(slices.Clone(refusedTables), reserveField, linkField, rawTwoTerminal, rawVSC, rawSubstation, rawCorrection,
	SwitchRating, CGMESConverter, CGMESClock, CGMESOther)

// These are the UnmodelledTables that package cgmes knows. A RAW file has the first too.
const (
	SwitchRating   = "switch-rating"
	CGMESConverter = "converter"
	CGMESClock     = "phase-clock"
	CGMESOther     = "other-equipment"
)

// refusedTables are the tables of a case that would change the answer of MATPOWER or
// PowerModels, but that the DC model has no place for. Both pass over any other table, as we do.
var refusedTables = []string{
	"branchdc", "convdc", "dcbranch", "dcconv", // HVDC grids, under both their usual names
	"switch", "storage", "Storage", "branch_limit", // PowerModels' and MOST's equipment and limits
	"buslink",                               // joins a three-phase network to the case
	"A", "N", "user_constraints", "userfcn", // a user's own constraints, costs and code
	"softlims", // one of MATPOWER's extensions
	// These are sections of a PSS/E RAW file.
	rawMultiTerminal, rawFACTS, rawGNE, rawInduction,
}

// An UnmodelledError says that a case has one of the refusedTables.
type UnmodelledError struct{ Table string }

func (e *UnmodelledError) Error() string {
	article := "a"
	if e.Table == "A" || e.Table == "N" || e.Table == rawInduction {
		article = "an"
	}
	return fmt.Sprintf("the case has %s %s table, which is not modelled, so the answer would be for another grid", article, e.Table)
}

// unmodelled returns an error if t names such a table, unless it is to be ignored.
func (p *parser) unmodelled(t token) error {
	field, ok := strings.CutPrefix(t.text, p.result+".")
	field, _, _ = strings.Cut(field, ".")
	if !ok || !slices.Contains(refusedTables, field) || slices.Contains(p.ignored, field) {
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
