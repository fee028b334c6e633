package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// orthonormalise is the method of Gram and Schmidt. A product of the rows with one another would lose half of their digits.
// It turns the rows into a basis, and returns the triangle by which that gives them back. If the earlier rows leave no more
// of a row than its least, it depends on them. It then becomes zero, and its pivot infinite.
func orthonormalise(rows [][]float64, leasts []float64) (lower [][]float64) {
	const panel = 32 // finished rows that the later ones take in while they are in the cache
	lower = make([][]float64, len(rows))
	for r := range rows {
		lower[r] = make([]float64, r+1)
	}
	// takeOut removes the finished rows from first up to end from those that follow, up to four.
	takeOut := func(first, end, from, to int) {
		at := func(k int) []float64 { return rows[min(from+k, to-1)] }
		for r := first; r < end; r++ {
			var along [4]float64
			along[0], along[1], along[2], along[3] = dense.Dot4(rows[r], at(0), at(1), at(2), at(3))
			for later := from; later < to; later++ {
				if x := along[later-from]; x != 0 {
					lower[later][r] = x
					dense.AddScaled(rows[later], -x, rows[r])
				}
			}
		}
	}
	for top := 0; top < len(rows); top += panel {
		end := min(top+panel, len(rows))
		for r := top; r < end; r++ {
			length := math.Sqrt(dense.Dot(rows[r], rows[r]))
			if !(length > leasts[r]) {
				length = math.Inf(1)
			}
			lower[r][r] = length
			for n := range rows[r] {
				rows[r][n] /= length
			}
			for from := r + 1; from < end; from += 4 {
				takeOut(r, r+1, from, min(from+4, end))
			}
		}
		dense.InRuns((len(rows)-end+3)/4, 1+panel*len(rows[top]), func(from, to int) {
			for k := from; k < to; k++ {
				takeOut(top, end, end+4*k, min(end+4*k+4, len(rows)))
			}
		})
	}
	return lower
}
