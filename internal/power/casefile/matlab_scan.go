package casefile

import "strings"

// A token is a word, a quoted string, one punctuation mark, or "\n". It is
// empty at the end of the file.
type token struct {
	text       string
	line       int
	afterComma bool // outside brackets, it then begins a statement
	afterSpace bool
	transposes bool // it is a quote that opens no string
}

func (t token) endsStatement() bool { return t.text == "" || t.text == "\n" || t.text == ";" }

// A scanner splits MATLAB text into tokens. It drops comments, continuations
// and commas, but marks the token that follows a comma.
type scanner struct {
	rest    string
	line    int
	blank   bool // nothing but spaces so far on this line
	operand bool // a value ends right here, so a quote would transpose it
}

func newScanner(data []byte) *scanner {
	text := strings.ReplaceAll(strings.ReplaceAll(string(data), "\r\n", "\n"), "\r", "\n")
	return &scanner{rest: text, line: 1, blank: true}
}

const (
	punctuation = "[]{}()=;'\"\n"
	operators   = `<>~!&|+-*/\^:` // which a word may hold
)

var endsWord = func() (set [256]bool) {
	for _, c := range []byte(punctuation + " \t,%#") {
		set[c] = true
	}
	return set
}()

func (s *scanner) next() token {
	before := len(s.rest)
	afterComma := s.skipSpace()
	if s.rest == "" {
		return token{line: s.line}
	}
	c, n := s.rest[0], 1
	switch {
	case c == '"' || c == '\'' && !s.operand:
		n = s.stringLength()
	case !endsWord[c]:
		for n < len(s.rest) && !endsWord[s.rest[n]] && !strings.HasPrefix(s.rest[n:], "...") {
			n++
		}
	}
	t := token{s.rest[:n], s.line, afterComma, len(s.rest) < before, c == '\'' && s.operand}
	s.rest = s.rest[n:]
	s.blank, s.operand = c == '\n', !endsWord[c] && !strings.Contains(operators, t.text[n-1:]) || t.transposes || c == ']' || c == ')' || c == '}' || c == '"'
	if c == '\n' {
		s.line++
	}
	return t
}

// stringLength measures a string up to its closing quote or, lacking one, the
// end of the line. A doubled quote reads as two strings, which does no harm.
func (s *scanner) stringLength() int {
	for n := 1; n < len(s.rest); n++ {
		switch s.rest[n] {
		case s.rest[0]:
			return n + 1
		case '\n':
			return n
		}
	}
	return len(s.rest)
}

func (s *scanner) skipSpace() (comma bool) {
	for s.rest != "" {
		switch c := s.rest[0]; {
		case c == ' ' || c == '\t' || c == ',':
			s.rest, comma = s.rest[1:], comma || c == ','
		case c == '%' || c == '#':
			s.skipComment()
		case strings.HasPrefix(s.rest, "..."):
			s.restOfLine()
			s.skipNewline()
		default:
			return comma
		}
		s.operand = false
	}
	return comma
}

// skipComment skips one line's comment, or a block between lines that hold
// only %{ and %}, which Octave also writes with #. Blocks nest.
func (s *scanner) skipComment() {
	if line := s.restOfLine(); line[1:] != "{" || !s.blank {
		return
	}
	for depth := 1; depth > 0 && s.rest != ""; {
		s.skipNewline()
		switch s.restOfLine() {
		case "%{", "#{":
			depth++
		case "%}", "#}":
			depth--
		}
	}
}

func (s *scanner) restOfLine() string {
	line, _, _ := strings.Cut(s.rest, "\n")
	s.rest = s.rest[len(line):]
	return strings.TrimSpace(line)
}

func (s *scanner) skipNewline() {
	if s.rest != "" {
		s.rest = s.rest[1:]
		s.line++
	}
}
