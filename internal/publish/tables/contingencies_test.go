package tables

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// The absent region's part repeats its old counts here, as one of format 1 does.
func TestAnAbsentRegionsContingenciesAndTheSingularAreUnchecked(t *testing.T) {
	p := pooltest.New(4, 3)
	p.SaveSecure()
	parts, roster := p.SaveSecure(4).Parts, p.Pool.Current()
	parts[0].Listing.Singular = 1
	territory := &roster.Agents[3].Territory
	want := Contingencies{Checked: 6, Skipped: 1, Unchecked: 1 + len(territory.Lines)}
	for _, tie := range territory.Ties {
		if territory.Prices(tie.Branch) {
			want.Unchecked++
		}
	}
	if got := SumUnder(roster, parts...).Contingencies; got != want || len(territory.Lines) == 0 {
		t.Errorf("they are counted as %+v, not %+v", got, want)
	}
}
