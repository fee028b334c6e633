package interior_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

func TestAChangeOfLimitsHasOnlyRatingsThatABranchCouldHave(t *testing.T) {
	for mw, valid := range map[float64]bool{-1: false, 0: true, grid.MaxMW: true, 2 * grid.MaxMW: false} {
		change := &interior.BranchChange{Branch: 1, Rating: true, Limits: &interior.LimitChange{MostMW: mw}}
		if err := wire.Decode(wire.Encode(change), new(interior.BranchChange)); (err == nil) != valid {
			t.Errorf("with %g MW: %v", mw, err)
		}
	}
}

func TestAnEnrolledStandInThatChangesNoInterfaceHasOneEncoding(t *testing.T) {
	e, err := interior.Enrol(&grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	text := wire.Encode(e)
	if wire.Decode(text, new(interior.Enrolled)) != nil || wire.Decode(append(text, 0), new(interior.Enrolled)) == nil {
		t.Error("its list of changed interfaces need not be left out, or may not be")
	}
}
