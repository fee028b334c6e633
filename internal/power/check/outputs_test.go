package check

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestOutputsAgreeOnlyOnTheSameRuledSchedules(t *testing.T) {
	want := model.Outputs{Ruled: []grid.Interchange{{Network: 1, ExportMW: 30}}}
	for _, ruled := range [][]grid.Interchange{want.Ruled, nil, {{Network: 1, ExportMW: 31}}, {{Network: 2, ExportMW: 30}}} {
		if agree := OutputsAgree(&model.Outputs{Ruled: ruled}, want, new(model.Boundary)); agree != slices.Equal(ruled, want.Ruled) {
			t.Errorf("%v agrees with %v: %t", ruled, want.Ruled, agree)
		}
	}
}
