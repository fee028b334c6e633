package clearing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/dense"
)

// Slopes span many decades, and limits have twins. Products of matrices that ignored a panel's overlaps would miss those twins.
func TestRowsAreGivenBackByTheirBasisAndTwinsAreFound(t *testing.T) { checkBasis(t, 0) }

func TestAPanelsRunsOfZerosChangeNothing(t *testing.T) { checkBasis(t, panelRows+3) }

// checkBasis gives so many of the first rows a long run of zeros.
func checkBasis(t *testing.T, sparseRows int) {
	const count, length = 3*panelRows + 5, 203
	random := rand.New(rand.NewPCG(1, 1))
	isTwin := func(r int) bool { return r >= 40 && r%20 == 0 }
	var rows, basis [][]float64
	var leasts []float64
	for r := range count {
		row := make([]float64, length)
		for n := range row {
			row[n] = random.NormFloat64() * math.Pow(10, -float64(min(n, 8)))
		}
		if r < sparseRows {
			clear(row[panelDepth-3 : 2*panelDepth+3])
		}
		if isTwin(r) {
			row = slices.Clone(rows[r-13])
			dense.AddScaled(row, 2, rows[r-25])
		}
		rows, basis, leasts = append(rows, row), append(basis, slices.Clone(row)), append(leasts, 1e-12)
	}
	for r, lower := range orthonormalise(basis, leasts) {
		if math.IsInf(lower[r], 1) != isTwin(r) {
			t.Fatalf("row %d has the pivot %g", r, lower[r])
		}
		for k, along := range lower {
			if !isTwin(k) {
				dense.AddScaled(rows[r], -along, basis[k])
			}
			if overlap := dense.Dot(basis[r], basis[k]); k < r && !dense.Within(1e-6, overlap) {
				t.Fatalf("rows %d and %d of the basis overlap by %g", k, r, overlap)
			}
		}
		if !dense.Within(1e-13, rows[r]...) {
			t.Fatalf("row %d is given back wrong by %g", r, dense.Largest(rows[r]))
		}
	}
}
