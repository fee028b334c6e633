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

	pending []amendment // which U has yet to take in: see amendment.go
	sums    []float64   // scratch, with a row for each of some lists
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
	c.size, c.pending = 0, c.pending[:0]
	c.reserve(size)
	c.size = size
	clearCells(c.Cells[:dense.Padded(size)*c.Stride])
	return c.Matrix
}

// decompose replaces that matrix by its factor. It gives each diagonal entry some damping, so no squared pivot can be
// smaller than that. If one is, rounding has overtaken the damping, and decompose reports false.
func (c *cholesky) decompose(damping func(diagonal float64) float64) (sound bool) {
	const panel = 64 // rows that all the later ones take in together, on several cores
	leasts := make([]float64, c.size)
	for i := range leasts {
		leasts[i] = damping(c.pivot(i))
	}
	sound = true
	for first := 0; first < c.size; first += panel {
		end := min(first+panel, c.size)
		sound = c.decomposeRows(first, end, leasts) && sound
		if left := c.size - end; left > 0 {
			less := dense.Matrix{Stride: dense.StrideFor(left)}
			held := zeroCells(panel * less.Stride)
			less.Cells = *held
			for k := range panel {
				dense.AddScaled(less.Row(k, 0, left), -1, c.Row(first+k, end, c.size))
			}
			dense.AddUpperProducts(c.From(end, end), less, c.From(first, end), panel, left)
			freeCells(held)
		}
	}
	return sound
}

// decomposeRows finishes some that have taken in all the earlier ones.
func (c *cholesky) decomposeRows(first, end int, leasts []float64) (sound bool) {
	sound = true
	sums := dense.Matrix{Cells: c.scratch, Stride: c.Stride}
	for top := first; top < end; top += dense.TileRows {
		left := top / dense.CombineWidth * dense.CombineWidth
		clear(sums.Cells)
		dense.AddProducts(sums.From(0, left), c.From(first, top), c.From(first, left), top-first, dense.Padded(c.size)-left)
		for i := top; i < min(top+dense.TileRows, c.size); i++ {
			row, least := c.Row(i, i, c.size), leasts[i]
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

// A large factor is beyond one core's cache. So its solves go by bands of rows, and the cores share all of a band but its triangle.
const bandRows, cellsPerNs = 256, 8

// forward solves U'y = x in place, for each of some lists. It reads U from memory once for them all.
func (c *cholesky) forward(lists ...[]float64) {
	const width = dense.CombineWidth
	first := c.size // often only the newest row is away from its bound
	for _, x := range lists {
		if i := slices.IndexFunc(x[:first], func(v float64) bool { return v != 0 }); i >= 0 {
			first = i
		}
	}
	padded, sums := dense.Padded(c.size), c.zeroRows(len(lists))
	for band := first / width * width; band < c.size; {
		end := c.bandEnd(band)
		dense.InRuns(len(lists), 1+(end-band)*(end-band)/cellsPerNs, func(from, to int) {
			for k := from; k < to; k++ {
				c.forwardInBand(lists[k], sums.Row(k, 0, padded), band, end)
			}
		})
		dense.InRuns((padded-end)/width, len(lists)*bandRows*width/cellsPerNs, func(from, to int) {
			from, to = end+from*width, end+to*width
			for top := band; top < end && from < to; top += width {
				for k, x := range lists {
					dense.Combine(sums.Row(k, from, to), x[top:top+width], c.From(top, from).Cells, c.Stride)
				}
			}
		})
		band = end
	}
}

// forwardInBand solves a band's triangle. sums has what the earlier rows add to each equation.
func (c *cholesky) forwardInBand(x, sums []float64, band, end int) {
	for top := band; top < end; top += dense.CombineWidth {
		bottom := min(top+dense.CombineWidth, c.size)
		for i := top; i < bottom; i++ {
			row, later := c.Row(i, i, bottom), sums[i:bottom]
			y := (x[i] - later[0]) / row[0]
			for j := 1; j < len(row); j++ {
				later[j] += y * row[j]
			}
			x[i] = y
		}
		if bottom < end {
			dense.Combine(sums[bottom:dense.Padded(end)], x[top:bottom], c.From(top, bottom).Cells, c.Stride)
		}
	}
}

// zeroRows returns so many. The next call reuses the memory.
func (c *cholesky) zeroRows(count int) dense.Matrix {
	stride := dense.StrideFor(c.size)
	c.sums = resized(c.sums, count*stride)
	clear(c.sums)
	return dense.Matrix{Cells: c.sums, Stride: stride}
}

// bandEnd gives the last band all that is too short for two.
func (c *cholesky) bandEnd(band int) int {
	if band+3*bandRows > c.size {
		return c.size
	}
	return band + bandRows
}

// solve divides x by the matrix, in place.
func (c *cholesky) solve(x []float64) {
	c.forward(x)
	for _, t := range c.pending {
		t.forward(x)
	}
	for _, t := range slices.Backward(c.pending) {
		t.backward(x)
	}
	c.backward(x, 0)
}

// backward solves U y = x in place, from a band on.
func (c *cholesky) backward(x []float64, band int) {
	n := c.bandEnd(band)
	if n < c.size {
		c.backward(x, n)
		dense.InRuns((n-band)/4, 4*(c.size-n)/cellsPerNs, func(from, to int) {
			for i := band + 4*from; i < band+4*to; i += 4 {
				d0, d1, d2, d3 := dense.Dot4(x[n:c.size], c.Row(i, n, c.size), c.Row(i+1, n, c.size), c.Row(i+2, n, c.size), c.Row(i+3, n, c.size))
				x[i], x[i+1], x[i+2], x[i+3] = x[i]-d0, x[i+1]-d1, x[i+2]-d2, x[i+3]-d3
			}
		})
	}
	// Four rows at a time take in what is already solved, and then each other.
	end := n
	for ; end >= band+4; end -= 4 {
		i := end - 4
		r0, r1, r2, r3, y := c.Row(i, i, n), c.Row(i+1, i, n), c.Row(i+2, i, n), c.Row(i+3, i, n), x[i:end]
		d0, d1, d2, d3 := dense.Dot4(x[end:n], r0[4:], r1[4:], r2[4:], r3[4:])
		y[3] = (y[3] - d3) / r3[3]
		y[2] = (y[2] - d2 - r2[3]*y[3]) / r2[2]
		y[1] = (y[1] - d1 - r1[3]*y[3] - r1[2]*y[2]) / r1[1]
		y[0] = (y[0] - d0 - r0[3]*y[3] - r0[2]*y[2] - r0[1]*y[1]) / r0[0]
	}
	for i := end - 1; i >= band; i-- {
		x[i] = (x[i] - dense.Dot(c.Row(i, i+1, n), x[i+1:])) / c.pivot(i)
	}
}

// grow appends a row of the matrix, which it uses up. The squared pivot is known to be at least floor, however rounding falls.
func (c *cholesky) grow(row []float64, floor float64) {
	c.takeIn()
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
	c.takeIn()
	n, gone := c.size, c.scratchRow(0)
	copy(gone[k:], c.Row(k, k, n))
	dense.InRuns(k, 1+(n-k)/2, func(from, to int) {
		for i := from; i < to; i++ {
			copy(c.Row(i, k, n), c.Row(i, k+1, n))
		}
	})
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
