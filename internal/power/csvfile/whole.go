package csvfile

import (
	"bytes"
	"fmt"
	"strings"
)

// padding is all that a row of no values may have.
const padding = delimiters + " \n\""

func isEnd(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), "end") }

func isEmpty(text []byte) bool { return len(bytes.Trim(text, padding)) == 0 }

// Ended reports whether a file's last row is the word "end", which shows that it was not cut off between two rows.
func (f Format) Ended(data []byte) bool {
	text := textOf(data)
	rows := bytes.TrimRight(text, padding)
	last := rows[bytes.LastIndexByte(rows, '\n')+1:]
	if !isEnd(string(bytes.Trim(last, padding))) {
		return false
	}
	if bytes.Contains(text[len(rows):], []byte("\n")) {
		return true
	}
	// With no line break, this could be a row that was cut off in a name or a note, such as "Endicott".
	// It cannot be if the first column is the interval.
	l, fault := f.layoutOf(text)
	return fault == nil && l.headings[0] == "interval" && isEnd(string(bytes.Trim(last, ` "`)))
}

// CheckWhole sees that a file which its writer left in the middle of a number is not read.
func (f Format) CheckWhole(data []byte) error {
	text := textOf(data)
	if isEmpty(text) {
		return fmt.Errorf("%s is empty; give it its header line", f.Name)
	}
	if !bytes.HasSuffix(text, []byte("\n")) && !f.Ended(data) {
		return fmt.Errorf("%s does not end with a line break, so it may be cut off; end its last line", f.Name)
	}
	return nil
}
