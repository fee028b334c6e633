package tables

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
)

// A Writer formats a table's rows. Nothing is complete before Flush.
type Writer struct {
	Row   func([]any) error
	Flush func() error
}

// Headed is whatever has columns.
type Headed interface{ Columns() []string }

// A Format begins a table.
type Format func(io.Writer, Headed) Writer

// CSV writes a line of headings, and then one for each row.
func CSV(w io.Writer, t Headed) Writer { return writeCSV(w, t, text) }

// Spreadsheet is CSV for a person to open in Excel or the like. That reads a file as UTF-8 only after a byte-order
// mark, and would make a date of the name 1-2-1 and a number of 12E3. Both cures would mislead a program.
func Spreadsheet(w io.Writer, t Headed) Writer {
	io.WriteString(w, "\ufeff") // if this fails, so do the rows
	return writeCSV(w, t, func(v any) string {
		if n, ok := v.(name); ok && n != "" {
			return `="` + strings.ReplaceAll(n.cell(), `"`, `""`) + `"`
		}
		return text(v)
	})
}

func writeCSV(w io.Writer, t Headed, text func(any) string) Writer {
	out, fields := csv.NewWriter(w), t.Columns()
	out.Write(fields) // a failure is remembered, and Flush returns it
	last := make([]any, len(fields))
	return Writer{
		Row: func(row []any) error {
			for i, v := range row {
				if v != last[i] || v == nil { // most cells repeat those above them
					fields[i], last[i] = text(v), v
				}
			}
			return out.Write(fields)
		},
		Flush: func() error {
			out.Flush()
			return out.Error()
		},
	}
}

// A name is text that a member of the pool has chosen.
type name string

// Name marks a cell as such a text.
func Name(text string) any { return name(text) }

// cell makes a name safe to open in a spreadsheet, which would run a formula, and
// to print on a terminal, which would obey a control character.
func (n name) cell() string {
	plain := strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || r == ';' { // some spreadsheets begin a new cell at a semicolon
			return ' '
		}
		return r
	}, string(n)))
	if strings.IndexAny(plain, "=+-@") == 0 {
		return "'" + plain
	}
	return plain
}

func text(v any) string {
	switch v := v.(type) {
	case nil:
		return ""
	case name:
		return v.cell()
	case string:
		return v
	case int:
		return strconv.Itoa(v)
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64) // spreadsheets misread exponents
	}
	return fmt.Sprint(v)
}

// JSONLines writes each row as an object on a line, keyed by the headings.
func JSONLines(w io.Writer, t Headed) Writer {
	out, columns, object := bufio.NewWriter(w), t.Columns(), map[string]any{}
	encoder := json.NewEncoder(out)
	return Writer{
		Row: func(row []any) error {
			for i, v := range row {
				object[columns[i]] = v
			}
			return encoder.Encode(object)
		},
		Flush: out.Flush,
	}
}
