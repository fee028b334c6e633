package tables

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// figureColumns have what a revision can move, in any table. keyColumns say what a row is about.
var (
	figureColumns = []string{
		"LMP", "Energy", "Congestion", "Loss", "MW", "MWh", "Generator LMP", "Shadow Price", "Overload MW", "Price", "Penalty",
		"Generation MW", "Load MW", "Net Interchange MW", "Mean LMP", "Settlement", "Own Cost", "Own Load Payment", "Own Generator Revenue",
		"Shortage MW", "Surplus MW", "Reserve Settlement", "Adder Cost", "Import MW", "Payment", "Cost",
		"Required MW", "Awarded MW", "Held MW", "Short MW",
	}
	keyColumns = []string{
		"Region", "Location", "Generator", "Bus", "Branch", "Contingency", "Named Contingency", "Interface", "Direction",
		"Kind", "Held", "Name", "Neighbour", "Link", "Zone", "Product",
	}
)

// A RevisedTable has the final figures in a table's own columns. After those it has the first value of each figure
// and the difference, and last the digest of the revision, if there is one.
type RevisedTable struct {
	table         *Table
	figures, keys []int // columns
}

// Revised returns the same table, with the revisions.
func (t *Table) Revised() RevisedTable {
	r := RevisedTable{table: t}
	for i, heading := range t.Columns() {
		if slices.Contains(figureColumns, heading) {
			r.figures = append(r.figures, i)
		} else if slices.Contains(keyColumns, heading) {
			r.keys = append(r.keys, i)
		}
	}
	return r
}

// Columns are the table's headings.
func (t RevisedTable) Columns() []string {
	columns := t.table.Columns()
	for _, i := range t.figures {
		columns = append(columns, "First "+columns[i], columns[i]+" Difference")
	}
	return append(columns, "Revision")
}

// Walk is [Table.Walk]. revision gives the final revision of an interval, verified, or nil if it has none.
func (t RevisedTable) Walk(
	p *pool.Pool, from, to uint64, get func(uint64) (*signed.Outcome, error), revision func(uint64) (*signed.Revision, error), emit func([]any) error,
) error {
	return walk(from, to, get, func(n uint64, o, first *signed.Outcome) error {
		v, err := revision(first.Last())
		if err != nil {
			return err
		}
		if v == nil {
			return t.table.interval(p, n, o, first, func(row []any) error { return emit(t.join(row, row, "")) })
		}
		final, err := v.InPlaceOf(first.Digest())
		if err != nil {
			return err
		}
		digest := v.Digest().String()
		for _, rows := range t.pair(t.rowsOf(p, n, o, first), t.rowsOf(p, n, o, final)) {
			if err := emit(t.join(rows.first, rows.final, digest)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t RevisedTable) rowsOf(p *pool.Pool, n uint64, o, inForce *signed.Outcome) (rows [][]any) {
	_ = t.table.interval(p, n, o, inForce, func(row []any) error { // only this could fail
		rows = append(rows, slices.Clone(row))
		return nil
	})
	return rows
}

// A rowPair lacks a row if only one dispatch has it, such as that of a limit which no longer binds.
type rowPair struct{ first, final []any }

func (t RevisedTable) pair(first, final [][]any) (pairs []rowPair) {
	unpaired := map[string][]int{} // two rows can be about one limit
	for i, row := range first {
		pairs, unpaired[t.key(row)] = append(pairs, rowPair{first: row}), append(unpaired[t.key(row)], i)
	}
	for _, row := range final {
		if at := unpaired[t.key(row)]; len(at) > 0 {
			pairs[at[0]].final, unpaired[t.key(row)] = row, at[1:]
		} else {
			pairs = append(pairs, rowPair{final: row})
		}
	}
	return pairs
}

func (t RevisedTable) key(row []any) (key string) {
	for _, i := range t.keys {
		key += fmt.Sprintf("%#v,", row[i])
	}
	return key
}

// join leaves empty the figures of a row that is lacking. In a difference they count as 0.
func (t RevisedTable) join(first, final []any, revision string) []any {
	row := slices.Clone(final)
	if final == nil {
		row = slices.Clone(first)
		for _, i := range t.figures {
			row[i] = nil
		}
	}
	for _, i := range t.figures {
		var was, difference any
		if first != nil {
			was = first[i]
		}
		if was != nil || row[i] != nil {
			a, _ := row[i].(float64)
			b, _ := was.(float64)
			difference = round(a-b, 1e6)
		}
		row = append(row, was, difference)
	}
	return append(row, revision)
}
