package model

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestNoFigureForAnOutsideNetworkIsOutOfRange(t *testing.T) {
	vast := []grid.Interchange{{Network: 1, ExportMW: 2 * grid.MaxMW}}
	for _, f := range []grid.OutsideFigures{{}, {Interchange: vast}, {LoopMW: 1e300}, {ReturnMW: 1e300}, {AllReturnMW: -1e300},
		{Followed: []grid.Followed{{PerMW: 1e300}}}, {Followed: []grid.Followed{{FixedMW: 1e300}}}} {
		if err := (&Ratings{Outside: f}).Validate(nil); (err == nil) != f.IsZero() {
			t.Errorf("%v: %v", f, err)
		}
	}
	firm := grid.Terms{Firm: grid.FirmFlow{NetMW: 2 * MaxMoney}}
	for _, r := range []grid.Ruling{{}, {Terms: grid.Terms{Interchange: vast}}, {Terms: firm}, {TiesMW: []float64{1}}} {
		slice := &Slice{Ruling: r, Signals: Signals{SlopeScale: 1}}
		for _, err := range []error{slice.Validate(&Equivalent{Region: 1}, 0, 0), (&Boundary{Region: 1, Ruling: r}).Validate()} {
			if (err == nil) != r.IsZero() {
				t.Errorf("%v: %v", r, err)
			}
		}
	}
}

func TestNoRuledScheduleIsOutOfRange(t *testing.T) {
	genuine := grid.Interchange{Network: 1, ExportMW: 30}
	for _, x := range []grid.Interchange{genuine, {Network: 1, ExportMW: 2 * grid.MaxMW}, {ExportMW: 30}} {
		if err := (&Outputs{Ruled: []grid.Interchange{x}}).Validate(); (err == nil) != (x == genuine) {
			t.Errorf("%v: %v", x, err)
		}
	}
}

func TestBoundaryValuesWithAnotherRulingDoNotRepeatTheirSlice(t *testing.T) {
	slice := &Slice{Ruling: grid.Ruling{TiesMW: []float64{30}}}
	b := NewBoundary(&Equivalent{Region: 1}, slice, nil, nil)
	if !b.Repeats(slice) || b.Repeats(new(Slice)) {
		t.Error("a region could choose what its ties leave out of the settlement")
	}
}
