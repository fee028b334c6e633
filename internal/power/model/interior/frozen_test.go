package interior

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/model"
)

func TestAStandInsLossesMustBeSane(t *testing.T) {
	for mw, sane := range map[float64]bool{1: true, math.Inf(1): false} {
		f := &model.Frozen{Wiring: &model.Wiring{Buses: []int{1}}, BusMW: []float64{0}, LossesMW: []float64{mw}}
		if err := checkFigures(f); (err == nil) != sane {
			t.Errorf("with losses of %g MW: %v", mw, err)
		}
	}
}
