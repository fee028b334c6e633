package market

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
)

// A Writer formats a table's rows. Nothing is complete before Flush.
type Writer struct {
	Row   func([]any) error
	Flush func() error
}

// CSV writes a line of headings, and then one for each row.
func CSV(w io.Writer, t *Table) Writer {
	out, fields := csv.NewWriter(w), t.Columns()
	out.Write(fields) // a failure is remembered, and Flush returns it
	return Writer{
		Row: func(row []any) error {
			for i, v := range row {
				fields[i] = text(v)
			}
			return out.Write(fields)
		},
		Flush: func() error {
			out.Flush()
			return out.Error()
		},
	}
}

func text(v any) string {
	if v == nil {
		return ""
	}
	if x, ok := v.(float64); ok {
		return strconv.FormatFloat(x, 'f', -1, 64) // spreadsheets misread exponents
	}
	return fmt.Sprint(v)
}

// JSONLines writes each row as an object on a line, keyed by the headings.
func JSONLines(w io.Writer, t *Table) Writer {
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
