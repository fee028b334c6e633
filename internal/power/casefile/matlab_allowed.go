package casefile

import (
	"regexp"
	"slices"
	"strings"
)

// A script can change a case without being seen to assign to it, and so can many functions, such as
// cellfun('eval', ...). No list of those would be complete. So a case may use only the names that are
// listed here, and variables that it is sure to have set.

var (
	openingWords  = strings.Fields("if for parfor while switch try do")
	dividingWords = strings.Fields("else elseif case otherwise catch")
	closingWords  = strings.Fields("end endif endfor endwhile endswitch end_try_catch until endfunction")
	jumpingWords  = strings.Fields("return break continue")
	// These may be followed by bare words, as in "warning off", which are then only text.
	commandWords = strings.Fields("warning disp format")
	// None of these runs other code or sets a variable of the case.
	harmlessFunctions = strings.Fields(`Inf inf NaN nan pi eps true false struct cell zeros ones eye sparse repmat size length numel isempty isfield exist
		sum min max abs sqrt round floor ceil find any all date char cellstr upper lower strcmp num2str sprintf fprintf disp warning error format clc nargin nargout define_constants`)
	// define_constants sets these, among others.
	columnNames = strings.Fields(`PQ PV REF NONE BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN
		F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS ANGMIN ANGMAX`)
	// This finds the numbers, fields and names in a token. Only a name is captured.
	namePattern = regexp.MustCompile(`\d+\.?\d*(?:[eEdD][-+]?\d+)?|\.[A-Za-z_]\w*|([A-Za-z_]\w*)`)
)

// An allowance checks the names that a case uses.
type allowance struct {
	*parser
	blocks   []map[string]bool // the variables that are set in each block that is open, outermost first
	brackets []string          // that are open
	pending  []string          // the variables that this statement sets, once it has run
}

// checkAllowed reads a case that has been parsed once more, from its start.
func (p *parser) checkAllowed(data []byte) error {
	p.scanner = newScanner(data)
	a := &allowance{parser: p, blocks: []map[string]bool{{}}}
	before := token{text: "\n"}
	for t := a.next(); t.text != ""; before, t = t, a.next() {
		begins := len(a.brackets) == 0 && (before.endsStatement() || t.afterComma)
		if begins {
			a.setPending()
		}
		switch {
		case begins && t.text == "function":
			a.passHeading()
		case begins && t.text == "clear" && a.line < p.tables["baseMVA"].line && a.peek().endsStatement():
			clear(a.blocks[0])
		case begins && slices.Contains(commandWords, t.text) && a.passWords():
		case begins && a.isCommand(t), a.isAmbiguous(before, t), a.updates(t), !a.allows(before, t, begins):
			return p.errorAt(t.line, "%.40s may change the case by code, which is not run: %s", t.text, resave)
		}
	}
	return nil
}

func (s *scanner) peek() token {
	ahead := *s
	return ahead.next()
}

func (a *allowance) setPending() {
	for _, name := range a.pending {
		a.blocks[len(a.blocks)-1][name] = true
	}
	a.pending = nil
}

// passHeading passes over the rest of a function's heading. No variable is set as its body begins.
func (a *allowance) passHeading() {
	a.blocks = []map[string]bool{{}}
	if a.peek().text == "[" {
		a.passThrough("]")
	} else {
		a.next()
	}
	if a.peek().text == "=" {
		a.next()
		a.next()
	}
	if a.peek().text == "(" {
		a.passThrough(")")
	}
}

func (a *allowance) passThrough(last string) {
	for t := a.next(); t.text != last && t.text != ""; {
		t = a.next()
	}
}

// passWords passes over the rest of a statement, if that is only plain words.
func (a *allowance) passWords() bool {
	ahead := *a.scanner
	for word := ahead.peek(); !word.endsStatement() && !word.afterComma; word = ahead.peek() {
		if namePattern.FindString(ahead.next().text) != word.text {
			return false
		}
	}
	*a.scanner = ahead
	return true
}

// isCommand reports whether a function has arguments without brackets. A quote among those opens a string wherever it stands.
func (a *allowance) isCommand(t token) bool {
	next := a.peek()
	return slices.Contains(harmlessFunctions, t.text) && next.afterSpace && !next.afterComma && !next.endsStatement() && next.text != "=" && next.text != "("
}

// isAmbiguous reports whether what the scanner took for a string might be code to MATLAB or Octave.
// Outside a list, a quote after a value transposes it even across a space. Octave lets \" stand inside a string.
func (a *allowance) isAmbiguous(before, t token) bool {
	if t.text[0] == '"' {
		return strings.HasSuffix(t.text, `\"`)
	}
	if t.transposes && isKeyword(before.text) {
		return true
	}
	inList := len(a.brackets) > 0 && a.brackets[len(a.brackets)-1] != "("
	if t.text[0] != '\'' || t.transposes || inList || t.afterComma || !t.afterSpace || before.text == "case" {
		return false
	}
	return !strings.ContainsAny(before.text[len(before.text)-1:], "\n;(="+operators)
}

// updates reports whether a token has one of Octave's operators that change a variable in place, such as ++ or *=.
func (a *allowance) updates(t token) bool {
	if endsWord[t.text[0]] {
		return false
	}
	return strings.Contains(t.text, "++") || strings.Contains(t.text, "--") || strings.ContainsAny(t.text[len(t.text)-1:], `+-*/\^|&`) && a.peek().text == "="
}

// allows reports whether every name in a token may be used, and keeps track of brackets and blocks.
func (a *allowance) allows(before, t token, begins bool) bool {
	switch t.text {
	case "(", "[", "{":
		a.brackets = append(a.brackets, t.text)
	case ")", "]", "}":
		a.brackets = a.brackets[:max(len(a.brackets)-1, 0)]
	}
	if endsWord[t.text[0]] || strings.Trim(t.text, "0123456789.-") == "" {
		return true
	}
	loops := before.text == "for" || before.text == "parfor"
	if name, _, _ := strings.Cut(t.text, "."); (begins || loops || before.text == "else") && !isKeyword(name) && a.isAssigned() && namePattern.FindString(name) == name {
		a.pending = append(a.pending, name)
		t.text = t.text[len(name):]
	}
	for _, found := range namePattern.FindAllStringSubmatch(t.text, -1) {
		if found[1] != "" && !a.allowsName(found[1]) {
			return false
		}
	}
	return true
}

// isAssigned reports whether only indices and fields lie between the last token and an assignment.
func (a *allowance) isAssigned() bool {
	ahead, depth := *a.scanner, 0
	for t := ahead.next(); t.text != ""; t = ahead.next() {
		switch {
		case depth == 0 && t.afterComma:
			return false
		case t.text == "(" || t.text == "{":
			depth++
		case t.text == ")" || t.text == "}":
			depth--
		case depth == 0 && (t.text[0] != '.' || strings.ContainsAny(t.text, operators)):
			return t.text == "=" && ahead.next().text != "="
		}
	}
	return false
}

func isKeyword(name string) bool {
	return slices.Contains(slices.Concat(openingWords, dividingWords, closingWords, jumpingWords), name)
}

func (a *allowance) allowsName(name string) bool {
	if !isKeyword(name) {
		return name == a.result || slices.Contains(harmlessFunctions, name) || slices.Contains(columnNames, name) ||
			slices.ContainsFunc(a.blocks, func(set map[string]bool) bool { return set[name] })
	}
	if len(a.brackets) > 0 { // "end" is then an index
		return name == "end"
	}
	a.pending = nil
	switch {
	case slices.Contains(openingWords, name):
		a.blocks = append(a.blocks, map[string]bool{})
	case slices.Contains(closingWords, name) && len(a.blocks) > 1:
		a.blocks = a.blocks[:len(a.blocks)-1]
	case !slices.Contains(jumpingWords, name): // what follows may run without what came before
		clear(a.blocks[len(a.blocks)-1])
	}
	const deepest = 100 // each name is looked for in every block that is open
	return len(a.blocks) <= deepest
}
