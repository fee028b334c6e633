package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A cholesky holds the rows of L, where L L' is a matrix that gains and loses
// one row and column at a time.
type cholesky [][]float64

// forward solves L y = x in place.
func (c cholesky) forward(x []float64) {
	first := 0 // often only the newest row is away from its bound
	for first < len(c) && x[first] == 0 {
		first++
	}
	for i := first; i < len(c); {
		if len(c)-i < 4 {
			x[i] = (x[i] - dense.Dot(c[i][first:i], x[first:])) / c[i][i]
			i++
			continue
		}
		// Four rows at a time take in what is already solved, and then each other.
		r0, r1, r2, r3, y := c[i], c[i+1], c[i+2], c[i+3], x[i:i+4]
		d0, d1, d2, d3 := dense.Dot4(x[first:i], r0[first:], r1[first:], r2[first:], r3[first:])
		y[0] = (y[0] - d0) / r0[i]
		y[1] = (y[1] - d1 - r1[i]*y[0]) / r1[i+1]
		y[2] = (y[2] - d2 - r2[i]*y[0] - r2[i+1]*y[1]) / r2[i+2]
		y[3] = (y[3] - d3 - r3[i]*y[0] - r3[i+1]*y[1] - r3[i+2]*y[2]) / r3[i+3]
		i += 4
	}
}

// solve solves L L' y = x in place.
func (c cholesky) solve(x []float64) {
	c.forward(x)
	for i, row := range slices.Backward(c) {
		x[i] /= row[i]
		dense.AddScaled(x, -x[i], row[:i])
	}
}

// grow appends a row of the matrix, which it takes for itself. The squared
// pivot is known to be at least floor, however rounding falls.
func (c cholesky) grow(row []float64, floor float64) cholesky {
	n := len(c)
	c.forward(row)
	row[n] = math.Sqrt(max(row[n]-dense.Dot(row[:n], row), floor))
	return append(c, row)
}

// shrink removes row and column k. That leaves each later row of L one entry
// too long, which rotations fold away.
func (c cholesky) shrink(k int) cholesky {
	c = slices.Delete(c, k, k+1)
	cos, sin := make([]float64, len(c)), make([]float64, len(c))
	for i := k; i < len(c); i += 4 {
		// In one row each rotation waits for the last, so four rows go side by side.
		rows, done := c[i:min(i+4, len(c))], k
		if len(rows) == 4 {
			rotate4(rows[0][k:], rows[1][k:], rows[2][k:], rows[3][k:], cos[k:i], sin[k:i])
			done = i
		}
		for n, row := range rows {
			last := i + n
			for j := done; j < last; j++ {
				row[j], row[j+1] = cos[j]*row[j]+sin[j]*row[j+1], cos[j]*row[j+1]-sin[j]*row[j]
			}
			length := math.Hypot(row[last], row[last+1])
			cos[last], sin[last] = row[last]/length, row[last+1]/length
			row[last], c[last] = length, row[:last+1]
		}
	}
	return c
}

// rotate4 turns entries j and j+1 of four rows by the j-th rotation, for each j in turn.
func rotate4(r0, r1, r2, r3, cos, sin []float64) {
	n := len(cos)
	x0, x1, x2, x3 := r0[0], r1[0], r2[0], r3[0]
	for j, c := range cos {
		s, y0, y1, y2, y3 := sin[j], r0[j+1], r1[j+1], r2[j+1], r3[j+1]
		r0[j], r1[j], r2[j], r3[j] = c*x0+s*y0, c*x1+s*y1, c*x2+s*y2, c*x3+s*y3
		x0, x1, x2, x3 = c*y0-s*x0, c*y1-s*x1, c*y2-s*x2, c*y3-s*x3
	}
	r0[n], r1[n], r2[n], r3[n] = x0, x1, x2, x3
}

// amend turns the factor of M into that of M + weight v v'. It changes nothing and
// returns false if rounding leaves that matrix indefinite. The new factor is L times
// a triangular matrix that two vectors describe (Gill, Golub, Murray and Saunders, 1974).
func (c cholesky) amend(v []float64, weight float64) bool {
	p := slices.Clone(v)
	c.forward(p)
	// t[j] is 1/weight plus the squares of p's first j entries. It is summed in the
	// order in which nothing cancels.
	t := make([]float64, len(p)+1)
	if weight > 0 {
		t[0] = 1 / weight
		for j, x := range p {
			t[j+1] = t[j] + x*x
		}
	} else {
		t[len(p)] = 1/weight + dense.Dot(p, p)
		if !(t[len(p)] < 0) {
			return false
		}
		for j, x := range slices.Backward(p) {
			t[j] = t[j+1] - x*x
		}
	}
	scale, share := make([]float64, len(p)), make([]float64, len(p))
	for j, x := range p {
		scale[j] = math.Sqrt(t[j+1] / t[j])
		share[j] = x * scale[j] / t[j+1]
	}
	// In one row each entry waits for the last, so four rows go side by side.
	for i := 0; i < len(c); i += 4 {
		rows, shared := c[i:min(i+4, len(c))], 0
		if len(rows) == 4 {
			shared = i
		}
		var sums [4]float64
		for n, row := range rows {
			for j := len(row) - 1; j >= shared; j-- {
				row[j], sums[n] = row[j]*scale[j]+sums[n]*share[j], sums[n]+row[j]*p[j]
			}
		}
		if shared > 0 {
			amend4(rows, sums, p[:shared], scale, share)
		}
	}
	return true
}

// amend4 amends the first len(p) entries of four rows, given the sums over the rest.
func amend4(rows [][]float64, sums [4]float64, p, scale, share []float64) {
	n := len(p)
	r0, r1, r2, r3, scale, share := rows[0][:n], rows[1][:n], rows[2][:n], rows[3][:n], scale[:n], share[:n]
	s0, s1, s2, s3 := sums[0], sums[1], sums[2], sums[3]
	for j := n - 1; j >= 0; j-- {
		x0, x1, x2, x3, a, b, c := r0[j], r1[j], r2[j], r3[j], scale[j], share[j], p[j]
		r0[j], r1[j], r2[j], r3[j] = x0*a+s0*b, x1*a+s1*b, x2*a+s2*b, x3*a+s3*b
		s0, s1, s2, s3 = s0+x0*c, s1+x1*c, s2+x2*c, s3+x3*c
	}
}
