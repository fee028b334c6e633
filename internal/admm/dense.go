package admm

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// dot keeps four sums, so that the processor need not wait for each addition.
//
// Here, in addScaled and in flowOf, each product is converted to float64, which
// forbids the compiler to fuse it with the addition. Every processor then gets
// the same bits. A lying leader can send prices and angles so large that rounding
// exceeds any tolerance, and a region's check of its own claim must still come
// out as a witness's does.
func dot(a, b []float64) float64 {
	var s0, s1, s2, s3 float64
	b = b[:len(a)]
	i := 0
	for ; i < len(a)-3; i += 4 {
		x, y := a[i:i+4:i+4], b[i:i+4:i+4]
		s0, s1, s2, s3 = s0+float64(x[0]*y[0]), s1+float64(x[1]*y[1]), s2+float64(x[2]*y[2]), s3+float64(x[3]*y[3])
	}
	for ; i < len(a); i++ {
		s0 += float64(a[i] * b[i])
	}
	return s0 + s1 + (s2 + s3)
}

// A span is a list without the zeros at either end. Many lines that bind are
// radial, so that nothing outside their own region moves their flow.
type span struct {
	start  int
	values []float64
}

func newSpan(v []float64) span {
	start, end := 0, len(v)
	for start < end && v[start] == 0 {
		start++
	}
	for start < end && v[end-1] == 0 {
		end--
	}
	return span{start, v[start:end]}
}

func (a span) dot(b span) float64 {
	start, end := max(a.start, b.start), min(a.start+len(a.values), b.start+len(b.values))
	if start >= end {
		return 0
	}
	return dot(a.values[start-a.start:end-a.start], b.values[start-b.start:])
}

// addScaled adds scale times v to the start of sum.
func addScaled(sum []float64, scale float64, v []float64) {
	sum = sum[:len(v)]
	i := 0
	for ; i < len(v)-3; i += 4 {
		s, x := sum[i:i+4:i+4], v[i:i+4:i+4]
		s[0], s[1], s[2], s[3] = s[0]+float64(scale*x[0]), s[1]+float64(scale*x[1]), s[2]+float64(scale*x[2]), s[3]+float64(scale*x[3])
	}
	for ; i < len(v); i++ {
		sum[i] += float64(scale * v[i])
	}
}

// inParallel calls do for each number below n. No call may depend on another,
// so the result does not depend on the number of processors.
func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			do(int(i))
		}
	}
	var workers sync.WaitGroup
	for range min(n/4, runtime.GOMAXPROCS(0), maxWorkers) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// A cholesky holds the rows of L, where L L' is a matrix that gains and loses
// one row and column at a time.
type cholesky [][]float64

// forward solves L y = x in place.
func (c cholesky) forward(x []float64) {
	first := 0 // often only the newest row is away from its bound
	for first < len(c) && x[first] == 0 {
		first++
	}
	for i := first; i < len(c); i++ {
		x[i] = (x[i] - dot(c[i][first:i], x[first:])) / c[i][i]
	}
}

// solve solves L L' y = x in place.
func (c cholesky) solve(x []float64) {
	c.forward(x)
	for i, row := range slices.Backward(c) {
		x[i] /= row[i]
		addScaled(x, -x[i], row[:i])
	}
}

// grow appends a row of the matrix, which it takes for itself. The squared
// pivot is known to be at least floor, however rounding falls.
func (c cholesky) grow(row []float64, floor float64) cholesky {
	n := len(c)
	c.forward(row)
	row[n] = math.Sqrt(max(row[n]-dot(row[:n], row), floor))
	return append(c, row)
}

// shrink removes row and column k. That leaves each later row of L one entry
// too long, which rotations fold away.
func (c cholesky) shrink(k int) cholesky {
	c = slices.Delete(c, k, k+1)
	cos, sin := make([]float64, len(c)), make([]float64, len(c))
	for i := k; i < len(c); i++ {
		row := c[i]
		carry := row[k]
		for j := k; j < i; j++ {
			row[j], carry = cos[j]*carry+sin[j]*row[j+1], cos[j]*row[j+1]-sin[j]*carry
		}
		length := math.Hypot(carry, row[i+1])
		cos[i], sin[i] = carry/length, row[i+1]/length
		row[i], c[i] = length, row[:i+1]
	}
	return c
}
