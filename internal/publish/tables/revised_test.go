package tables

import (
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/signed"
)

// revisedRows has each row of a table by its headings.
func revisedRows(t *testing.T, p *pooltest.Pool, v *signed.Revision, name string) (rows []map[string]any) {
	table, _ := Lookup(name)
	get := func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil }
	revision := func(n uint64) (*signed.Revision, error) { return map[uint64]*signed.Revision{v.Interval(): v}[n], nil }
	err := table.Revised().Walk(p.Pool, 1, p.Latest().Last(), get, revision, func(row []any) error {
		cells := map[string]any{}
		for i, heading := range table.Revised().Columns() {
			cells[heading] = row[i]
		}
		if rows = append(rows, cells); len(cells) != len(row) {
			t.Errorf("%s has %d headings for %d cells", name, len(cells), len(row))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestARevisedTableHasBothFiguresAndTheDifference(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SetMarket(pooltest.Market)
	p.Save()
	first := p.SaveScarce()
	p.Refuse(1, "the pool was down")
	v := p.Revise(2)
	was, is := first.Parts[0].Outputs.Prices[0].LMP, v.Outcome.Parts[0].Outputs.Prices[0].LMP
	unrevised := p.Record(1).Outcome.Parts[0].Outputs.Prices[0].LMP

	var got []string
	for _, row := range revisedRows(t, p, v, "prices") {
		if row["Location"] == 1 {
			got = append(got, fmt.Sprintln(row["State"], row["First LMP"], row["LMP"], row["LMP Difference"], row["Revision"]))
		}
	}
	want := []string{
		fmt.Sprintln("fresh", unrevised, unrevised, 0, ""),
		fmt.Sprintln("fresh", was, is, round(is-was, 1e6), v.Digest()),
		fmt.Sprintln("carried_over", was, is, round(is-was, 1e6), v.Digest()),
	}
	if !slices.Equal(got, want) {
		t.Errorf("bus 1 has\n%q, and should have\n%q", got, want)
	}
	gone := revisedRows(t, p, v, "violations")
	for _, row := range gone {
		if row["MW"] != nil || row["MW Difference"] != -row["First MW"].(float64) {
			t.Errorf("a violation that the revision lacks has the row %v", row)
		}
	}
	if len(gone) != 2*len(first.Violations(p.Pool)) {
		t.Errorf("%d rows are left of the first dispatch's violations", len(gone))
	}
}

// A figure that is left off the list would show its final value, and no sign that it had moved.
func TestEveryColumnOfARevisedTableIsAFigureOrIsKnownNotToBe(t *testing.T) {
	notFigures := []string{
		"Market", "Location Type", "Price Status", "Priced As", "Contingencies Checked", "Contingencies Skipped", "Contingencies Unchecked",
		"Branches Watched", "Inputs Commitment", "Unguarded", "From Bus", "To Bus", "To Region", "In Service",
	}
	for _, table := range Tables {
		for _, heading := range slices.Concat(table.columns, table.added) {
			if !slices.Contains(slices.Concat(figureColumns, keyColumns, notFigures), heading) {
				t.Errorf("%s has the column %q", table.Name, heading)
			}
		}
	}
}
