package clearing

import (
	"math/bits"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
)

// cellPools has one for each capacity, in steps of up to a quarter. In a single pool every list would grow to the largest front's.
var cellPools [4 * bits.UintSize]sync.Pool

func cellPool(n int) (pool *sync.Pool, capacity int) {
	shift := max(bits.Len(uint(n))-3, 0)
	steps := (n + 1<<shift - 1) >> shift
	return &cellPools[4*shift+steps], steps << shift
}

// someCells may hold anything.
func someCells(n int) *[]float64 {
	pool, capacity := cellPool(n)
	cells, reused := pool.Get().(*[]float64)
	if !reused {
		return new(make([]float64, n, capacity))
	}
	*cells = (*cells)[:n]
	return cells
}

func zeroCells(n int) *[]float64 {
	cells := someCells(n)
	clearCells(*cells)
	return cells
}

// zeroUpperCells returns a matrix of which only the upper half is zero, with the tiles that the diagonal crosses.
func zeroUpperCells(rows, stride int) *[]float64 {
	cells := someCells(rows * stride)
	dense.InRuns(rows, stride/8, func(from, to int) {
		for r := from; r < to; r++ {
			clear((*cells)[r*stride+max(0, r-dense.CombineWidth) : (r+1)*stride])
		}
	})
	return cells
}

func clearCells(cells []float64) {
	const perNs = 4
	dense.InRuns(len(cells)/perNs, 1, func(from, to int) { clear(cells[perNs*from : perNs*to]) })
	clear(cells[len(cells)/perNs*perNs:])
}

func freeCells(cells *[]float64) {
	pool, _ := cellPool(cap(*cells))
	pool.Put(cells)
}
