package region

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// Rows alternate between two islands, one with steep slopes and one with flat.
func TestTheFactorOfTheSlopesKeepsIslandsApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shape := range [][2]int{{1, 5}, {5, 1}, {90, 40}, {40, 90}, {200, 150}} {
		columns, spare := make([][]float64, shape[1]), make([][]float64, shape[1])
		for j := range columns {
			columns[j] = make([]float64, shape[0])
			for i := 1 - j%2; i < shape[0]; i += 2 {
				columns[j][i] = random.NormFloat64() * []float64{1e3, 1e-4}[j%2]
			}
			spare[j] = dense.Copy(columns[j])
		}
		r := &model.Report{BaseMW: make([]float64, len(columns)), Slopes: triangulate(spare)}
		for j := range columns {
			x := make([]float64, len(columns))
			x[j] = 1
			for k, got := range r.At(x, nil, nil) {
				if (j+k)%2 == 1 && got != 0 {
					t.Fatalf("%v: %g leaks from entry %d to %d", shape, got, j, k)
				}
				if want := dense.Dot(columns[j], columns[k]); !dense.Within(1e-12*dense.Dot(columns[j], columns[j]), got-want) {
					t.Errorf("%v: a slope is %g, want %g", shape, got, want)
				}
			}
		}
	}
}
