package csvfile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// padding is all that a row of no values may have.
const padding = delimiters + " \n\""

func isEnd(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), "end") }

func isEmpty(text []byte) bool { return len(bytes.Trim(text, padding)) == 0 }

// endsInFirstColumn reports whether a row has "end" for its interval, and nothing in the format's other columns.
// Columns of the user's own may have been filled down to it.
func (l *layout) endsInFirstColumn(cells []string) bool {
	has := func(at int) bool { return at >= 0 && at < len(cells) && !isBlank(cells[at]) }
	return has(l.at[0]) && isEnd(cells[l.at[0]]) && l.columns[0] == "interval" && !slices.ContainsFunc(l.at[1:], has)
}

func isEndAlone(cells []string) bool { return slices.ContainsFunc(cells, isEnd) && filled(cells) == 1 }

func (l *layout) isEndRow(cells []string) bool {
	return isEndAlone(cells) || l.endsInFirstColumn(cells)
}

// Ended reports whether a file's last row is the word "end", which shows that it was not cut off between two rows.
func (f Format) Ended(data []byte) bool {
	text, _ := textOf(f.Name, data) // Parse reports what is wrong
	last, hasLineBreak := lastLine(text)
	if hasLineBreak && isEnd(string(bytes.Trim(last, padding))) {
		return true
	}
	// With no line break, "end" in any other column could be a row that was cut off in a name, such as Endicott.
	l, fault := f.layoutOf(text)
	return fault == nil && l.endsInFirstColumn(cellsOf(last, l.delimiter))
}

// lastLine returns the last line that is neither empty nor a comment.
func lastLine(text []byte) (line []byte, hasLineBreak bool) {
	for {
		start := bytes.LastIndexByte(bytes.TrimRight(text, padding), '\n') + 1
		line, _, hasLineBreak = bytes.Cut(text[start:], []byte("\n"))
		if !isComment(line) {
			return line, hasLineBreak
		}
		text = text[:start]
	}
}

// CheckWhole sees that a file which its writer left in the middle of a number is not read.
func (f Format) CheckWhole(data []byte) error {
	text, err := textOf(f.Name, data)
	if err != nil {
		return err
	}
	if isEmpty(text) {
		return fmt.Errorf("%s is empty; give it its header line", f.Name)
	}
	if !bytes.HasSuffix(text, []byte("\n")) && !f.Ended(data) {
		return fmt.Errorf("%s does not end with a line break, so it may be cut off; end its last line", f.Name)
	}
	return nil
}
