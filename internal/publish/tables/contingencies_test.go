package tables

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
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
	if got := SumUnder(roster, []int{4}, parts...).Contingencies; got != want || len(territory.Lines) == 0 {
		t.Errorf("they are counted as %+v, not %+v", got, want)
	}
}

// In format 2, such a region's stand-in let go of some emergency ratings, so any outage in the pool might overload those lines.
func TestNoOutageOfFormat2CountsAsCheckedWhileALargeRegionIsAbsent(t *testing.T) {
	p := pooltest.New(4, 200).InFormat(2)
	whole, partial := p.SaveSecure(), p.SaveSecure(4)
	roster := p.Pool.Current()
	if got, want := ContingenciesIn(roster, whole.Head.Absent, whole.Parts...), (Contingencies{Checked: 8, Skipped: 2}); got != want {
		t.Errorf("with every region they are counted as %+v, not %+v", got, want)
	}
	if got, want := ContingenciesIn(roster, partial.Head.Absent, partial.Parts...), (Contingencies{Skipped: 1, Unchecked: 6 + roster.ContingenciesOf(4)}); got != want {
		t.Errorf("without one they are counted as %+v, not %+v", got, want)
	}
	if got, want := ContingenciesIn(roster, partial.Head.Absent, partial.Parts[0]), (Contingencies{Unchecked: 2}); got != want {
		t.Errorf("those of a region that is present are counted as %+v, not %+v", got, want)
	}
}

func TestAHeldRegionsOutagesCountAsCheckedUnlessItIsUnguarded(t *testing.T) {
	p := pooltest.New(4, 200)
	parts, roster, absent := p.SaveSecure().Parts, p.Pool.Current(), []int{4}
	if got, want := ContingenciesIn(roster, absent, parts...), (Contingencies{Checked: 8, Skipped: 2}); got != want {
		t.Errorf("with one held they are counted as %+v, not %+v", got, want)
	}
	if got, want := ContingenciesIn(roster, absent, parts[0]), (Contingencies{Checked: 2}); got != want {
		t.Errorf("those of a region that is present are counted as %+v, not %+v", got, want)
	}
	parts[3].Listing.Count = contingency.Count{}
	parts[3] = parts[3].AsFormat3or4(true)
	want := Contingencies{Checked: 6, Skipped: 1, Unchecked: roster.ContingenciesOf(4), Unguarded: 1}
	if got := ContingenciesIn(roster, absent, parts...); got != want {
		t.Errorf("with one unguarded they are counted as %+v, not %+v", got, want)
	}
}

func TestWhatAnUnguardedRegionLeavesOverIsNoBindingLimit(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(3)
	p.SaveSecure()
	parts := p.SaveUnguarded().Parts
	if got, want := Sum(parts...).Constraints, len(BindingIn(parts...)); got != want {
		t.Errorf("%d limits are counted, and %d listed", got, want)
	}
}

func TestANamedContingencyThatAnUnguardedRegionCountsIsUnchecked(t *testing.T) {
	part := pooltest.New(4, 3).SaveSecure().Parts[3]
	part.Listing.Count = contingency.Count{Singular: 2}
	part = part.AsFormat3or4(true)
	if got := ContingenciesIn(nil, []int{4}, part); got != (Contingencies{Unchecked: 2, Unguarded: 1}) {
		t.Errorf("they are counted as %+v", got)
	}
}
