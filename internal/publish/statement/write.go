package statement

import (
	"encoding/json"
	"io"

	"tieline.dev/tieline/internal/publish/tables"
)

// Columns are the headings of a statement as a table. That has no row of totals, so its columns can be summed.
func (*Statement) Columns() []string {
	return []string{"Region", "Kind", "Generator", "Bus", "Neighbour", "Branch", "MWh", "Dollars", "Mean Price", "Intervals Substituted",
		"Intervals Dead", "Name", "Region Name", "From Interval", "To Interval", "Start", "End", "Zone", "Product"}
}

// Write writes each line as a row under those headings.
func (s *Statement) Write(w io.Writer, format tables.Format) error {
	out := format(w, s)
	for _, a := range s.Regions {
		for _, l := range a.Lines {
			err := out.Row([]any{a.Region, l.Kind, cell(l.Gen), cell(l.Bus), cell(l.Neighbour), cell(l.Branch), l.MWh, l.Dollars, l.MeanPrice,
				cell(l.Substituted), cell(l.Dead), tables.Name(l.Name), tables.Name(a.Name), s.From, s.To, s.Start, s.End,
				cell(l.Zone), cell(l.Product)})
			if err != nil {
				return err
			}
		}
	}
	return out.Flush()
}

// cell leaves a zero out.
func cell[T int | uint64](n T) any {
	if n == 0 {
		return nil
	}
	return n
}

// Float is a line's figure as a number, or 0 if it has none.
func Float(figure json.Number) float64 {
	x, _ := figure.Float64()
	return x
}
