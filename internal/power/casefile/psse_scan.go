package casefile

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A rawScanner cuts a PSS/E RAW file into records. It keeps the first error, and from then on
// finds no more records. So the code that reads a record's fields need not check each one.
type rawScanner struct {
	file string
	rest string
	line int // of the last record
	err  error
	quit bool // a record Q has ended the data

	kinds map[string]*rawShape // of record, once the version is known
}

// A rawRecord is one line of data. A field that is empty or missing takes its default.
type rawRecord struct {
	scanner *rawScanner
	line    int
	fields  []rawField
	names   []string // of the fields, in a RAWX file
	tight   []int    // the fields that a comma alone, with no blank, keeps from a digit
}

type rawField struct {
	text   string
	quoted bool
}

// fail records an error at a line, unless there is one already or err is nil.
func (s *rawScanner) fail(line int, err error) {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("%s:%d: %w", s.file, max(line, 1), err)
	}
}

// nextLine passes over the lines that begin with @!, which are comments.
func (s *rawScanner) nextLine() (text string, found bool) {
	for s.err == nil && s.rest != "" {
		text, s.rest, _ = strings.Cut(s.rest, "\n")
		s.line++
		if !strings.HasPrefix(strings.TrimSpace(text), "@!") {
			return text, true
		}
	}
	return "", false
}

// mostRawLineBytes is several times the longest record.
const mostRawLineBytes = 4096

// record returns the next line, which must be there. what says which data it is part of.
func (s *rawScanner) record(what string) rawRecord {
	text, found := s.nextLine()
	if !found {
		s.fail(s.line, fmt.Errorf("the file ends in its %s data: is it whole?", what))
	}
	r := rawRecord{scanner: s, line: s.line}
	if len(text) > mostRawLineBytes {
		r.failf("this line has over %d bytes, far more than any record: do the file's lines lack their ends?", mostRawLineBytes)
		return r
	}
	r.split(text)
	if shape := s.kinds[what]; shape != nil {
		shape.check(r, what)
	}
	return r
}

// section passes each record of a section to read, which may take further lines. A section ends
// at a record 0, and a record Q ends this one and all the rest.
func (s *rawScanner) section(what string, read func(rawRecord)) {
	for s.err == nil && !s.quit {
		switch r := s.record(what); {
		case len(r.fields) == 0:
		case r.begins("0"):
			return
		case r.begins("Q"):
			s.quit = true
		default:
			read(r)
		}
	}
}

// atEnd reports whether no more data can follow.
func (s *rawScanner) atEnd() bool {
	const dosEndOfFile = "\x1a"
	for ahead := *s; !s.quit; {
		text, found := ahead.nextLine()
		if !found {
			break
		}
		text = strings.Trim(text, rawBlanks+dosEndOfFile)
		if text != "" && text[0] != '/' {
			return false
		}
	}
	return true
}

const rawBlanks = " \t\r"

func isRawBlank(c rune) bool { return c == ' ' || c == '\t' || c == '\r' }
func isNoDigit(c rune) bool  { return c < '0' || c > '9' }
func endsField(c rune) bool  { return c == ',' || c == '/' || isRawBlank(c) }

// skipBlanks is strings.TrimLeft, which takes a seventh of the time to read a large file.
func skipBlanks(text string) string {
	for text != "" && isRawBlank(rune(text[0])) {
		text = text[1:]
	}
	return text
}

// split finds the fields, which a comma or blanks keep apart. A slash begins a comment.
func (r *rawRecord) split(text string) {
	r.fields = make([]rawField, 0, strings.Count(text, ",")+1)
	for {
		text = skipBlanks(text)
		if text == "" || text[0] == '/' {
			return
		}
		var f rawField
		if quote := text[:1]; quote == "'" || quote == `"` {
			f.text, text, f.quoted = cutQuoted(text[1:], quote)
			if !f.quoted {
				r.failf("the quote before %.20q is never closed", f.text)
			}
		} else if end := strings.IndexFunc(text, endsField); end >= 0 {
			f.text, text = text[:end], text[end:]
		} else {
			f.text, text = text, ""
		}
		if len(text) > 1 && text[0] == ',' && '0' <= text[1] && text[1] <= '9' {
			r.tight = append(r.tight, len(r.fields))
		}
		r.fields = append(r.fields, f)
		text = strings.TrimPrefix(skipBlanks(text), ",")
	}
}

// cutQuoted finds the quote that closes a name. Programs double a quote inside a name, or write it bare, as in 'O'Hare' or '26' pole'.
// A bare one is told from the closing one by what follows it, as far as the next comma.
func cutQuoted(text, quote string) (name, rest string, closed bool) {
	for at := 0; ; at++ {
		next := strings.Index(text[at:], quote)
		if next < 0 {
			return text, "", false
		}
		at += next
		after, _, _ := strings.Cut(text[at+1:], ",")
		trimmed := strings.TrimRight(after, rawBlanks)
		switch {
		case trimmed == quote && after[:1] == quote: // a bare one, and then the closing one
			continue
		case strings.HasPrefix(after, quote): // a doubled one
			at++
			continue
		case strings.HasPrefix(after, "/") && !strings.HasSuffix(trimmed, quote): // a comment follows
		case strings.Contains(after, quote) && !strings.ContainsAny(after[:1], rawBlanks): // it is inside a word
			continue
		case strings.Count(after, quote) == 1 && strings.HasSuffix(trimmed, quote) && !strings.Contains(after, "/"): // the next opens no other name
			continue
		}
		return strings.ReplaceAll(text[:at], quote+quote, quote), text[at+1:], true
	}
}

// about says which field is meant, whose name in the format's manual is name.
func (r rawRecord) about(i int, name string) string {
	if i < len(r.names) {
		return fmt.Sprintf("the field %q", r.names[i])
	}
	return fmt.Sprintf("field %d, %s,", i+1, name)
}

func (r rawRecord) fail(err error)                   { r.scanner.fail(r.line, err) }
func (r rawRecord) failf(format string, args ...any) { r.fail(fmt.Errorf(format, args...)) }

func (r rawRecord) field(i int) rawField {
	if i < len(r.fields) {
		return r.fields[i]
	}
	return rawField{}
}

func (r rawRecord) begins(word string) bool {
	return !r.field(0).quoted && strings.EqualFold(r.field(0).text, word)
}

// required is the default of a field that has none.
var required = math.NaN()

// number returns field i, which the format's manual calls name.
func (r rawRecord) number(i int, name string, otherwise float64) float64 {
	f := r.field(i)
	if f == (rawField{}) {
		if math.IsNaN(otherwise) {
			r.failf("%s is missing", r.about(i, name))
			return 0
		}
		return otherwise
	}
	v, err := strconv.ParseFloat(f.text, 64)
	if err != nil || f.quoted || !(math.Abs(v) <= math.MaxFloat32) {
		r.failf("%s is %.40q, but must be a number with no quotes", r.about(i, name), f.text)
		return 0
	}
	return v
}

// whole returns a field that is a count or a code. After an error it returns low.
func (r rawRecord) whole(i int, name string, otherwise float64, low, high int) int {
	v := r.number(i, name, otherwise)
	if !isWhole(v, float64(low), float64(high)) {
		r.failf("%s is %.10g, but must be a whole number from %d to %d", r.about(i, name), v, low, high)
		return low
	}
	return int(v)
}

// inService reads a status, which is 1 by default.
func (r rawRecord) inService(i int) bool { return r.whole(i, "the status", 1, 0, 1) == 1 }

// text returns a name without its padding.
func (r rawRecord) text(i int) string { return tidyName(r.field(i).text, grid.MaxNameBytes) }

// id returns the one or two characters that tell apart the units at a bus, or parallel circuits.
func (r rawRecord) id(i int) string {
	const longest = 4 // some other programs write more than PSS/E does
	id := strings.ToUpper(r.text(i))
	if len(id) > longest || strings.ContainsAny(id, "()") {
		r.failf("%s is %.40q, but must have one or two characters", r.about(i, "an identifier"), id)
	}
	if id == "" {
		return "1"
	}
	return id
}

// switchingDevice reads a breaker or a disconnector as a branch, with neither ends nor ratings.
func (r rawRecord) switchingDevice(reactance, status int) grid.CaseBranch {
	const open, stuckClosed, defaultPU = 0, 2, 0.0001
	return grid.CaseBranch{ReactancePU: r.number(reactance, "X", defaultPU), InService: r.whole(status, "the status", 1, open, stuckClosed) != open}
}
