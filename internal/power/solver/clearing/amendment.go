package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/dense"
)

// The factor of M + weight v v' is a triangle T times that of M, and a few lists describe T (Gill, Golub, Murray and Saunders, 1974).
// To multiply a large factor by T takes as long as memory needs to read and write it. So the factor is kept as a product (Goldfarb
// and Scheinberg, 2004), and takes in many such triangles in one pass.

// An amendment is such a T, by row. T[i][i] is row i's scale, and beyond that T[i][j] is its scale times its share times row j's y.
type amendment []amendedRow

type amendedRow struct{ y, share, scale float64 }

const (
	rowsPerPending = 64 // each pending amendment slows every solve, so a small factor has few or none
	amendedAtOnce  = 16
)

// forward solves T'z = x in place.
func (t amendment) forward(x []float64) {
	sum := 0.0
	for i, r := range t {
		scaled := x[i] - float64(r.y*sum)
		x[i], sum = scaled/r.scale, sum+float64(r.share*scaled)
	}
}

// backward solves T z = x in place.
func (t amendment) backward(x []float64) {
	sum := 0.0
	for i := len(t) - 1; i >= 0; i-- {
		x[i] = x[i]/t[i].scale - float64(t[i].share*sum)
		sum += float64(t[i].y * x[i])
	}
}

// amend adds weights[k] v v' to the matrix for each v in turn, and uses those lists up. It returns false, and
// leaves a factor that must be computed afresh, if rounding makes the matrix indefinite.
func (c *cholesky) amend(lists [][]float64, weights []float64) bool {
	if c.size == 0 {
		return true
	}
	c.forward(lists...)
	for k, y := range lists {
		for _, t := range c.pending {
			t.forward(y)
		}
		if !c.addAmendment(y, weights[k]) {
			return false
		}
	}
	if len(c.pending) > c.size/rowsPerPending {
		c.takeIn()
	}
	return true
}

// addAmendment takes the y that the transpose of the whole factor turns into v.
func (c *cholesky) addAmendment(y []float64, weight float64) bool {
	// sums[j] is 1/weight plus the squares of y's first j entries. It is summed in the order in which nothing cancels.
	sums := c.scratch[:len(y)+1]
	if weight > 0 {
		sums[0] = 1 / weight
		for j, x := range y {
			sums[j+1] = sums[j] + x*x
		}
	} else {
		sums[len(y)] = 1/weight + dense.Dot(y, y)
		if !(sums[len(y)] < 0) {
			return false
		}
		for j, x := range slices.Backward(y) {
			sums[j] = sums[j+1] - x*x
		}
	}
	last := len(c.pending)
	c.pending = slices.Grow(c.pending, 1)[:last+1]
	c.pending[last] = resized(c.pending[last], len(y))
	for j, x := range y {
		c.pending[last][j] = amendedRow{y: x, share: x / sums[j+1], scale: math.Sqrt(sums[j+1] / sums[j])}
	}
	return true
}

// takeIn multiplies U by the pending amendments.
func (c *cholesky) takeIn() {
	if len(c.pending) == 0 {
		return
	}
	below := c.zeroRows(len(c.pending))
	// Each strip of columns goes by itself. They are wider on the left, so that all have as many cells.
	strips := min(1+c.size*c.size/(8*bandRows*bandRows), parallel.MostHands)
	edge := func(strip int) int { return int(float64(c.size) * math.Sqrt(float64(strip)/float64(strips))) }
	parallel.Share(strips, strips, false, func(strip int) {
		from, to := edge(strip), edge(strip+1)
		for j := to - 1; j >= 0; j-- {
			left := max(j, from)
			for k, t := range c.pending {
				dense.Blend(c.Row(j, left, to), below.Row(k, left, to), t[j].scale, t[j].scale*t[j].share, t[j].y, 1)
			}
		}
	})
	c.pending = c.pending[:0]
}
