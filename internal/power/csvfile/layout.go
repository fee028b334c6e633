package csvfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// delimiters are what may part a line's cells. The header shows which one a file has.
const delimiters = ",;\t|"

// mostTitleLines is how many lines may come before the header.
const mostTitleLines = 50

// textOf returns a file as UTF-8, with each line ended by LF alone.
func textOf(data []byte) []byte {
	text, _, _ := transform.Bytes(textunicode.BOMOverride(transform.Nop), data) // bad bytes are replaced, and are no error
	if !bytes.Contains(text, []byte("\r")) {
		return text
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
}

func newReader(text []byte, delimiter rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.ReuseRecord, r.FieldsPerRecord = delimiter, true, -1
	r.TrimLeadingSpace = delimiter != '\t' // which would swallow empty cells
	return r
}

// cellsOf splits one line. One that is not CSV has no cells.
func cellsOf(line []byte, delimiter rune) []string {
	cells, err := newReader(line, delimiter).Read()
	if err != nil {
		return nil
	}
	return cells
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

// filled counts the cells that are not blank.
func filled(cells []string) (n int) {
	for _, cell := range cells {
		if !isBlank(cell) {
			n++
		}
	}
	return n
}

// fold makes "Rate A" and "rate_a" the same heading.
func fold(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '_' || r == '-' {
			return -1
		}
		return unicode.ToLower(r)
	}, heading)
}

// A layout says where a file has the columns of its format.
type layout struct {
	Format
	columns   []string // the format's
	delimiter rune
	headings  []string // the file's, folded
	at        []int    // each column's place among the headings, or -1 if it is left out
	headLines int      // how many lines come before the rows
	body      []byte
}

// A lineError is a fault in one line of a file.
type lineError struct {
	line int
	error
}

// layoutOf finds the header, which is the first line that has the most of the format's columns.
func (f Format) layoutOf(text []byte) (*layout, *lineError) {
	var lines [][]byte
	best, mostFound := &layout{}, 0
	for line := range bytes.Lines(text) {
		lines = append(lines, line)
		for _, delimiter := range delimiters {
			l := f.headedBy(cellsOf(line, delimiter), delimiter)
			if found := l.found(); found > mostFound {
				best, mostFound, l.headLines = l, found, len(lines)
			}
		}
		if mostFound > f.Whole || len(lines) > mostTitleLines {
			break
		}
	}
	switch {
	case mostFound == 0 && bytes.IndexByte(text, 0) >= 0:
		return nil, &lineError{1, errors.New("this is not plain text: save it as CSV, in UTF-8")}
	case f.AnyHeader && mostFound < len(f.columns()):
		return f.byPosition(text)
	case mostFound == 0:
		return nil, &lineError{1, fmt.Errorf("the file must begin with the header %s, parted by commas, semicolons or tabs", f.Header)}
	}
	if err := best.checkHeadings(); err != nil {
		return nil, &lineError{best.headLines, err}
	}
	best.body = text
	for i, line := range lines[:best.headLines] {
		best.body = best.body[len(line):]
		if i+1 < best.headLines && best.couldBeRow(cellsOf(line, best.delimiter)) {
			return nil, &lineError{i + 1, fmt.Errorf("this row comes before the header, which is on line %d: put the header first", best.headLines)}
		}
	}
	return best, nil
}

func (f Format) headedBy(cells []string, delimiter rune) *layout {
	l := &layout{Format: f, columns: f.columns(), delimiter: delimiter}
	for _, cell := range cells {
		l.headings = append(l.headings, fold(cell))
	}
	for _, column := range l.columns {
		l.at = append(l.at, slices.Index(l.headings, fold(column)))
	}
	return l
}

// found counts the columns that the file has.
func (l *layout) found() (n int) {
	for _, at := range l.at {
		if at >= 0 {
			n++
		}
	}
	return n
}

// byPosition takes the columns in the format's order, under any first line that does not begin with a number.
func (f Format) byPosition(text []byte) (*layout, *lineError) {
	l := f.headedBy(f.columns(), ',')
	l.body = bytes.TrimLeft(text, " \t\n")
	l.headLines = bytes.Count(text[:len(text)-len(l.body)], []byte("\n"))
	first, rest, _ := bytes.Cut(l.body, []byte("\n"))
	if i := bytes.IndexAny(first, delimiters); i >= 0 {
		l.delimiter = rune(first[i])
	}
	cells := cellsOf(first, l.delimiter)
	if len(cells) == 0 || strings.ContainsAny(cells[0], "0123456789") {
		return l, nil
	}
	l.body, l.headLines = rest, l.headLines+1
	for i, at := range f.headedBy(cells, l.delimiter).at {
		if at >= 0 && at != i {
			return nil, &lineError{l.headLines, fmt.Errorf("%s is not column %d, so the header must name all of %s", l.columns[i], i+1, f.Header)}
		}
	}
	return l, nil
}

// checkHeadings lets a column be left out only if it may be empty, and no other heading could have been meant for it.
func (l *layout) checkHeadings() error {
	var others []string
	for at, heading := range l.headings {
		switch first := slices.Index(l.headings, heading); {
		case heading == "" || slices.Contains(l.at, at):
		case slices.Contains(l.at, first):
			return fmt.Errorf("the header has %s twice", l.columns[slices.Index(l.at, first)])
		default:
			others = append(others, heading)
		}
	}
	for i, column := range l.columns {
		optional := l.Optional && i == len(l.columns)-1
		alike := slices.IndexFunc(others, func(heading string) bool { return resembles(heading, fold(column)) })
		switch {
		case l.at[i] >= 0:
		case alike >= 0:
			return fmt.Errorf("the column %.40q would not be read: call it %s, or something quite different", others[alike], column)
		case optional:
		case i < l.Whole || !l.Sparse || len(others) > 0 || l.found() == l.Whole:
			return fmt.Errorf("the header lacks the column %s: it needs %s, in any order", column, l.Header)
		}
	}
	return nil
}

// otherWords are what else people call a column that may be left out.
var otherWords = map[string][]string{"status": strings.Fields("state on online onoff on/off in inservice service enabled active available committed")}

// resembles reports whether a heading may have been meant for a column.
func resembles(heading, column string) bool {
	const shortest = 4 // a name that is shorter is one letter from many others
	if len(column) < shortest || len(heading) < shortest {
		return slices.Contains(otherWords[column], heading)
	}
	return isMisspelt(heading, column) || strings.Contains(heading, column) || strings.HasPrefix(column, heading) || slices.Contains(otherWords[column], heading)
}

// couldBeRow tells data, which must not be lost, from a title.
func (l *layout) couldBeRow(cells []string) bool {
	return filled(cells) > 1 && slices.ContainsFunc(l.at, func(at int) bool { return at >= 0 && at < len(cells) && isNumber(cells[at]) })
}

// checkWidth sees that no cell of a row has moved into another's column, as a decimal comma makes it do.
// Empty cells at the end of a row or of the header, with which spreadsheets pad them, do not count.
func (l *layout) checkWidth(cells []string) error {
	named := len(l.headings)
	for l.headings[named-1] == "" {
		named--
	}
	if len(cells) < named {
		return fmt.Errorf("this line has %d values, but the header has %d: is it cut short?", len(cells), named)
	}
	for at, cell := range cells {
		headless := at >= named || l.headings[at] == ""
		if headless && at > 0 && !isBlank(cell) { // the first may be the rows' own numbers
			return fmt.Errorf("value %d, %.40q, is under no heading: is there a comma for a decimal point, or in a name without quotes?", at+1, cell)
		}
	}
	if len(cells) <= len(l.headings) || l.delimiter != ',' {
		return nil
	}
	// The last value could be an empty one that a decimal comma has pushed out of its column.
	last := slices.Index(l.at, named-1)
	if last >= 0 && (last < l.Whole || !l.Sparse) {
		return nil
	}
	for _, at := range l.at[l.Whole:] {
		if at >= 0 && isDigits(strings.TrimLeft(cells[at], "+-")) && isDigits(cells[at+1]) {
			return fmt.Errorf("this line has %d values, but the header has %d, so %.20s,%.20s may have a decimal comma: write a point, or remove the last comma",
				len(cells), len(l.headings), cells[at], cells[at+1])
		}
	}
	return nil
}
