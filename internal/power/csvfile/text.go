package csvfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"strings"

	"tieline.dev/tieline/internal/plaintext"
)

// mostRowBytes bounds a row, or a line above the header. A cell of one byte takes some fifty in memory.
const mostRowBytes = 64 << 10

var errTooWide = fmt.Errorf("this row is longer than %d KiB: is a quote left open, or do its lines lack their ends?", mostRowBytes>>10)

// commentMark begins a comment. With the blank, it is not a spreadsheet's #N/A.
const commentMark = "# "

// textOf returns a file as UTF-8, with each line ended by LF alone.
func textOf(name string, data []byte) ([]byte, error) {
	text, err := plaintext.Decode(name, data)
	if !bytes.Contains(text, []byte("\r")) {
		return text, err
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n")), nil
}

// isComment is for a line as someone typed it, which need not be CSV.
func isComment(line []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(line, " "), []byte(commentMark)) || string(bytes.TrimSpace(line)) == "#"
}

// isSavedComment is for one that a spreadsheet has saved, perhaps in quotes.
func isSavedComment(cells []string) bool { return strings.HasPrefix(cells[0], commentMark) }

// screen empties the comments among some rows, and sees that no row is too wide to be split into cells.
func screen(rows []byte, linesBefore int) ([]byte, *lineError) {
	kept := make([]byte, 0, len(rows))
	number, inQuotes := linesBefore, false
	var rowLine, rowStart int
	for line := range bytes.Lines(rows) {
		number++
		if !inQuotes {
			rowLine, rowStart = number, len(kept)
			if isComment(line) {
				line = []byte("\n")
			}
		}
		if len(kept)+len(line)-rowStart > mostRowBytes {
			return nil, &lineError{rowLine, errTooWide}
		}
		kept = append(kept, line...)
		inQuotes = inQuotes != (bytes.Count(line, []byte(`"`))%2 == 1)
	}
	return kept, nil
}

func newReader(text []byte, delimiter rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.ReuseRecord, r.FieldsPerRecord = delimiter, true, -1
	r.TrimLeadingSpace = delimiter != '\t' // which would swallow empty cells
	return r
}

// cellsOf splits one line. One that is a comment, too wide or not CSV has no cells.
func cellsOf(line []byte, delimiter rune) []string {
	if len(line) > mostRowBytes || isComment(line) {
		return nil
	}
	cells, err := newReader(line, delimiter).Read()
	if err != nil || isSavedComment(cells) {
		return nil
	}
	return cells
}
