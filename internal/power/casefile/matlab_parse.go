package casefile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A row is one row of a numeric table, with the line on which it starts.
type row struct {
	values []float64
	line   int
}

// A table is a numeric field of the case. A lone number is a table too.
type table struct {
	rows []row
	line int
}

// A parser finds the fields that the DC model needs in a MATLAB function. It
// runs no code, so it refuses any that could change those fields: skipping it
// would give a confident answer for some other grid.
type parser struct {
	*scanner
	file    string
	result  string // the variable that the function returns, usually "mpc"
	tables  map[string]*table
	names   map[string][]string
	ignored []string // of UnmodelledTables
	// branched is set from the first word that could keep a later statement from being run.
	// A subfunction counts too, since it is run only if it is called.
	branched bool
}

var branchingWords = slices.Concat(openingWords, []string{"return"})

var neededFields = []string{"baseMVA", "bus", "gen", "branch"}

// isRead reports whether a field, or a part of it, bears on the grid that is read.
func (p *parser) isRead(field string) bool {
	if slices.Contains(reserveFields, field) {
		return !slices.Contains(p.ignored, reserveField)
	}
	if field == linkField || field == linkCostField {
		return !slices.Contains(p.ignored, linkField)
	}
	return slices.Contains(neededFields, field) || field == "gencost" || field == "if" || field == interfaceMapField || field == interfaceLimitsField
}

func (p *parser) errorAt(line int, format string, args ...any) error {
	return fmt.Errorf("%s:%d: %w", p.file, line, fmt.Errorf(format, args...))
}

func (p *parser) parse() error {
	for t := p.next(); t.text != ""; t = p.next() {
		if err := p.statement(t); err != nil {
			return err
		}
	}
	for _, field := range neededFields {
		if p.tables[field] == nil {
			return p.errorAt(p.line, "the file ends without %s.%s: is it a whole MATPOWER version 2 case?", p.result, field)
		}
	}
	return nil
}

func (p *parser) statement(first token) error {
	name, field, _ := strings.Cut(first.text, ".")
	switch {
	case first.text == "function":
		p.branched = p.branched || len(p.tables) > 0
		return p.function(first)
	case name != p.result:
		return p.skip(first)
	}
	if err := p.unmodelled(first); err != nil {
		if p.emptyAssignment() {
			return nil
		}
		return err
	}
	switch field {
	case "version":
		if p.next().text != "=" || strings.Trim(p.next().text, `'"`) != "2" {
			return p.errorAt(first.line, "only MATPOWER version 2 cases can be read: %s", resave)
		}
		return nil
	case "baseMVA", "bus", "gen", "branch", "gencost", interfaceMapField, interfaceLimitsField:
		return p.assignment(first, field)
	case linkField, linkCostField, reserveZonesField, reserveReqField, reserveCostField, reserveQtyField:
		if p.isRead(field) {
			return p.assignment(first, field)
		}
	case reserveField:
		if p.isRead(field) {
			return p.withoutReserves(first)
		}
	case "bus_name", "gen_name", "branch_name":
		if p.names[field] != nil { // inputs go by name, so the names that were read must be the last word
			return p.computed(first)
		}
		p.readNames(field)
	case "":
		if len(p.tables) > 0 || p.next().text != "=" {
			return p.computed(first)
		}
		first = p.next()
		if first.text != "struct" && first.text != "[" { // any other start may be a case of its own
			return p.computed(token{text: p.result, line: first.line})
		}
	}
	return p.skip(first)
}

const resave = "load the case in MATPOWER and write it out again with savecase"

func (p *parser) computed(name token) error {
	return p.errorAt(name.line, "%s is computed or changed by code, which is not run: %s", name.text, resave)
}

func (p *parser) function(first token) error {
	t := p.next()
	bracketed := t.text == "["
	if bracketed {
		t = p.next()
	}
	if bracketed && p.next().text != "]" {
		return p.errorAt(first.line, "this is a MATPOWER version 1 case: %s", resave)
	}
	if t.text == "" || endsWord[t.text[0]] {
		return p.errorAt(first.line, "the function line must read: function mpc = NAME")
	}
	after := p.next()
	if after.text == "=" && len(p.tables) == 0 {
		p.result = t.text
	}
	return p.skip(after)
}

// skip passes over the rest of a statement, however many lines its brackets
// span. An assignment may hide in it after a comma, as in "if x, mpc.bus = y".
func (p *parser) skip(first token) error {
	depth, target := 0, token{}
	var unmodelled error
	for t := first; depth > 0 || !t.endsStatement(); t = p.next() {
		if name, field, _ := strings.Cut(t.text, "."); name == p.result && (field == "" || p.isRead(field) || t != first && p.names[field] != nil) {
			target = t
		}
		p.branched = p.branched || slices.Contains(branchingWords, t.text)
		unmodelled = cmp.Or(unmodelled, p.unmodelled(t))
		switch t.text {
		case "=":
			if target.text != "" {
				return p.computed(target)
			}
			if unmodelled != nil {
				return unmodelled
			}
		case "[", "{", "(":
			depth++
		case "]", "}", ")":
			depth--
			if depth < 0 {
				return p.errorAt(t.line, "this %s closes nothing", t.text)
			}
		case "":
			return p.errorAt(first.line, "a bracket that opens here is never closed: is the file truncated?")
		}
	}
	return nil
}

func (p *parser) assignment(name token, field string) error {
	if p.next().text != "=" || p.tables[field] != nil || p.branched {
		return p.computed(name)
	}
	tab := &table{line: name.line}
	p.tables[field] = tab
	if t := p.next(); t.text == "[" {
		if err := p.rows(name, tab); err != nil {
			return err
		}
	} else if v, err := parseNumber(t.text); err == nil {
		tab.rows = []row{{[]float64{v}, t.line}}
	} else {
		return p.errorAt(name.line, "%s must be given as plain numbers", name.text)
	}
	if !p.next().endsStatement() {
		return p.computed(name)
	}
	return nil
}

// mostRows bounds a table, since a row of two bytes takes forty in memory.
const mostRows = 1 << 20

func (p *parser) rows(name token, tab *table) error {
	var current row
	for {
		switch t := p.next(); t.text {
		case "":
			return p.errorAt(t.line, "the file ends inside %s, which opens on line %d: is it truncated?", name.text, name.line)
		case "\n", ";", "]":
			if n := len(current.values); n > 0 {
				tab.rows = append(tab.rows, current)
				current = row{values: make([]float64, 0, n)}
			}
			if len(tab.rows) > mostRows {
				return p.errorAt(t.line, "%s has over %d rows", name.text, mostRows)
			}
			if t.text == "]" {
				return nil
			}
		default:
			v, err := parseNumber(t.text)
			if err != nil {
				return p.errorAt(t.line, "%.40q in %s is not a number", t.text, name.text)
			}
			if len(current.values) == 0 {
				current.line = t.line
			}
			current.values = append(current.values, v)
		}
	}
}

// parseNumber reads a MATLAB literal, which may be Inf or NaN, or have a
// Fortran exponent.
func parseNumber(text string) (float64, error) {
	if strings.ContainsAny(text, "xX_") {
		return 0, errors.ErrUnsupported // Go's syntax, not MATLAB's
	}
	if i := strings.IndexAny(text, "dD"); i >= 0 {
		text = text[:i] + "e" + text[i+1:]
	}
	return strconv.ParseFloat(text, 64)
}
