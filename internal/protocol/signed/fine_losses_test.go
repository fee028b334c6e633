package signed_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
)

func TestFormat3HasNoRoomForFinePartsOfLosses(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(3)
	run := p.Open()
	report := *run.Reports[0]
	report.Values.Ratings.Tangents.Pieces = []model.Tangent{{Fine: []float64{1e-9}}}
	if err := report.Consistent(p.Pool.Current(), run.Equivalents[0]); err == nil || !strings.Contains(err.Error(), "no room") {
		t.Errorf("got %v", err)
	}
}
