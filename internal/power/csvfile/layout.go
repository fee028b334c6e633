package csvfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// delimiters are what may part a line's cells. The header shows which one a file has.
const delimiters = ",;\t|"

// mostTitleLines is how many lines may come before the header.
const mostTitleLines = 50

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
	named     int      // how many of those there are, but for empty ones at the end
	at        []int    // each column's place among the headings, or -1 if it is left out
	headLines int      // how many lines come before the rows
	body      []byte   // the rows, once screened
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
		if len(line) > mostRowBytes {
			return nil, &lineError{len(lines), errTooWide}
		}
		for _, delimiter := range delimiters {
			l := f.headedBy(cellsOf(line, delimiter), delimiter)
			if found := l.found(); found > mostFound {
				best, mostFound, l.headLines = l, found, len(lines)
			}
		}
		complete := mostFound > f.Whole && !slices.Contains(best.at[:f.Whole], -1)
		if complete || len(lines) > mostTitleLines {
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
	var fault *lineError
	best.body, fault = screen(best.body, best.headLines)
	return best, fault
}

func (f Format) headedBy(cells []string, delimiter rune) *layout {
	l := &layout{Format: f, columns: f.columns(), delimiter: delimiter}
	for at, cell := range cells {
		l.headings = append(l.headings, fold(cell))
		if l.headings[at] != "" {
			l.named = at + 1
		}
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

// byPosition takes the columns in the format's order, under any first line that is no row.
func (f Format) byPosition(text []byte) (*layout, *lineError) {
	text, fault := screen(text, 0)
	if fault != nil {
		return nil, fault
	}
	l := f.headedBy(f.columns(), ',')
	l.body = bytes.TrimLeft(text, " \t\n")
	l.headLines = bytes.Count(text[:len(text)-len(l.body)], []byte("\n"))
	first, rest, _ := bytes.Cut(l.body, []byte("\n"))
	if i := bytes.IndexAny(first, delimiters); i >= 0 {
		l.delimiter = rune(first[i])
	}
	cells := cellsOf(first, l.delimiter)
	if len(cells) == 0 || strings.ContainsAny(cells[0], "0123456789") || slices.ContainsFunc(cells, isNumber) {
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

// others lists the places of the file's own columns.
func (l *layout) others() (places []int) {
	for at, heading := range l.headings {
		if heading != "" && !slices.Contains(l.at, at) {
			places = append(places, at)
		}
	}
	return places
}

// checkHeadings lets a column be left out only if it may be empty, and no other heading has its name.
func (l *layout) checkHeadings() error {
	for i, column := range l.columns {
		if slices.ContainsFunc(l.others(), func(at int) bool { return l.headings[at] == fold(column) }) {
			return fmt.Errorf("the header has %s twice", column)
		}
		if l.at[i] >= 0 {
			continue
		}
		if !l.mayLack(i) {
			return fmt.Errorf("the header lacks the column %s: it needs %s, in any order", column, l.Header)
		}
		if err := l.checkLeftOut(column); err != nil {
			return err
		}
	}
	return nil
}

// mayLack reports whether column i may be empty, and the file has some other in which to say something.
func (l *layout) mayLack(i int) bool { return l.Sparse && i >= l.Whole && l.found() > l.Whole }

// couldBeRow tells data, which must not be lost, from a title such as "Loads, March 1, 2027".
// A row has a number or a known word in the format's first column.
func (l *layout) couldBeRow(cells []string) bool {
	at := l.at[0]
	if filled(cells) < 2 || at > 0 && len(cells) <= slices.Max(l.at) {
		return false
	}
	if find := l.words[l.columns[0]]; find != nil && !isNumber(cells[at]) {
		_, err := find(strings.TrimSpace(cells[at]), nil)
		return err == nil
	}
	return isNumber(cells[at])
}

// checkWidth sees that no cell of a row has moved into another's column, as a decimal comma makes it do.
// Empty cells at the end of a row or of the header, with which spreadsheets pad them, do not count.
func (l *layout) checkWidth(cells []string) error {
	named := l.named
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
