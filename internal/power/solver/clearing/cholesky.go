package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A cholesky is an upper triangular U, where U'U is a matrix that gains and loses one row and column at
// a time. Every operation then works along rows. Cells outside the triangle may hold anything.
type cholesky struct {
	dense.Matrix
	size    int
	scratch []float64 // four rows
}

// reserve makes room for a matrix of some size.
func (c *cholesky) reserve(size int) {
	if size <= c.Stride {
		return
	}
	old, stride := c.Matrix, dense.StrideFor(size+size/4)
	c.Matrix, c.scratch = dense.Matrix{Cells: make([]float64, stride*stride), Stride: stride}, make([]float64, 4*stride)
	for i := range c.size {
		copy(c.Row(i, i, c.size), old.Row(i, i, c.size))
	}
}

func (c *cholesky) scratchRow(i int) []float64 { return c.scratch[i*c.Stride : (i+1)*c.Stride] }

func (c *cholesky) pivot(i int) float64 { return c.Cells[i*(c.Stride+1)] }

// blank starts afresh with a matrix of zeros, whose upper half the caller fills before it calls decompose.
func (c *cholesky) blank(size int) dense.Matrix {
	c.size = 0
	c.reserve(size)
	c.size = size
	clear(c.Cells[:dense.Padded(size)*c.Stride])
	return c.Matrix
}

// decompose replaces that matrix by its factor. It gives each diagonal entry some damping, so no squared pivot can be
// smaller than that. If one is, rounding has overtaken the damping, and decompose reports false.
func (c *cholesky) decompose(damping func(diagonal float64) float64) (sound bool) {
	sound = true
	sums := dense.Matrix{Cells: c.scratch, Stride: c.Stride}
	for top := 0; top < c.size; top += dense.TileRows {
		left := top / dense.CombineWidth * dense.CombineWidth
		clear(sums.Cells)
		dense.AddProducts(sums.From(0, left), c.From(0, top), c.From(0, left), top, dense.Padded(c.size)-left)
		for i := top; i < min(top+dense.TileRows, c.size); i++ {
			row := c.Row(i, i, c.size)
			least := damping(row[0])
			row[0] += least
			dense.AddScaled(row, -1, sums.Row(i-top, i, c.size))
			for k := top; k < i; k++ {
				above := c.Row(k, i, c.size)
				dense.AddScaled(row, -above[0], above)
			}
			sound = sound && row[0] > least/2
			pivot := math.Sqrt(max(row[0], least/4))
			for j, inverse := 1, 1/pivot; j < len(row); j++ {
				row[j] *= inverse
			}
			row[0] = pivot
			clear(c.Row(i, left, i))
		}
	}
	return sound
}

// forward solves U'y = x in place.
func (c *cholesky) forward(x []float64) {
	first := 0 // often only the newest row is away from its bound
	for first < c.size && x[first] == 0 {
		first++
	}
	sums := c.scratchRow(0)[:dense.Padded(c.size)]
	clear(sums)
	for top := first / dense.CombineWidth * dense.CombineWidth; top < c.size; top += dense.CombineWidth {
		end := min(top+dense.CombineWidth, c.size)
		for i := top; i < end; i++ {
			row, later := c.Row(i, i, end), sums[i:end]
			y := (x[i] - later[0]) / row[0]
			for j := 1; j < len(row); j++ {
				later[j] += y * row[j]
			}
			x[i] = y
		}
		if end < c.size {
			dense.Combine(sums[end:], x[top:end], c.From(top, end).Cells, c.Stride)
		}
	}
}

// solve solves U'U y = x in place.
func (c *cholesky) solve(x []float64) {
	c.forward(x)
	n, end := c.size, c.size
	// Four rows at a time take in what is already solved, and then each other.
	for ; end >= 4; end -= 4 {
		i := end - 4
		r0, r1, r2, r3, y := c.Row(i, i, n), c.Row(i+1, i, n), c.Row(i+2, i, n), c.Row(i+3, i, n), x[i:end]
		d0, d1, d2, d3 := dense.Dot4(x[end:n], r0[4:], r1[4:], r2[4:], r3[4:])
		y[3] = (y[3] - d3) / r3[3]
		y[2] = (y[2] - d2 - r2[3]*y[3]) / r2[2]
		y[1] = (y[1] - d1 - r1[3]*y[3] - r1[2]*y[2]) / r1[1]
		y[0] = (y[0] - d0 - r0[3]*y[3] - r0[2]*y[2] - r0[1]*y[1]) / r0[0]
	}
	for i := end - 1; i >= 0; i-- {
		x[i] = (x[i] - dense.Dot(c.Row(i, i+1, n), x[i+1:])) / c.pivot(i)
	}
}

// grow appends a row of the matrix, which it uses up. The squared pivot is known to be at least floor, however rounding falls.
func (c *cholesky) grow(row []float64, floor float64) {
	n := c.size
	c.reserve(n + 1)
	c.forward(row)
	row[n] = math.Sqrt(max(row[n]-dense.Dot(row[:n], row), floor))
	for i, x := range row {
		c.Cells[i*c.Stride+n] = x
	}
	c.size++
}

// shrink removes row and column k. Rotations fold that row of U into those below it.
func (c *cholesky) shrink(k int) {
	n, gone := c.size, c.scratchRow(0)
	copy(gone[k:], c.Row(k, k, n))
	for i := range k {
		copy(c.Row(i, k, n), c.Row(i, k+1, n))
	}
	for i := k + 1; i < n; i++ {
		row := c.Row(i-1, i-1, n-1)
		copy(row, c.Row(i, i, n))
		length := math.Hypot(row[0], gone[i])
		cos, sin := row[0]/length, gone[i]/length
		dense.Blend(row[1:], gone[i+1:], cos, sin, -sin, cos)
		row[0] = length
	}
	c.size--
}

// amend turns the factor of M into that of M + weight v v', and uses up v. It changes nothing and
// returns false if rounding leaves that matrix indefinite. The new factor is U times
// a triangular matrix that two vectors describe (Gill, Golub, Murray and Saunders, 1974).
func (c *cholesky) amend(v []float64, weight float64) bool {
	if c.size == 0 {
		return true
	}
	c.forward(v)
	// t[j] is 1/weight plus the squares of v's first j entries. It is summed in the
	// order in which nothing cancels.
	t := c.scratch[c.Stride:][:len(v)+1]
	if weight > 0 {
		t[0] = 1 / weight
		for j, x := range v {
			t[j+1] = t[j] + x*x
		}
	} else {
		t[len(v)] = 1/weight + dense.Dot(v, v)
		if !(t[len(v)] < 0) {
			return false
		}
		for j, x := range slices.Backward(v) {
			t[j] = t[j+1] - x*x
		}
	}
	below := c.scratchRow(0)
	clear(below)
	for j, x := range slices.Backward(v) {
		scale := math.Sqrt(t[j+1] / t[j])
		dense.Blend(c.Row(j, j, c.size), below[j:], scale, x*scale/t[j+1], x, 1)
	}
	return true
}
