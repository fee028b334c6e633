package clearing

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tieline.dev/tieline/internal/power/dense"
)

// The barrier method solves, in each iteration, for a price and an angle at every boundary bus and a multiplier for every limit. No
// shift factor is formed. Neighbouring regions are merged, again and again, and each merger removes the unknowns that
// have come to lie inside it, in one dense matrix: its front. So a limit that local offers can mend never leaves its own corner,
// and the work follows the boundary, not the cube of the limits that bind.

const (
	// A limit that no offer nearby answers to would swamp the network's own terms. So each gives by so many MW for each $/MWh.
	leastGive = 1e-5

	cellWork      = 4  // to clear, fill and pass on one cell of a front
	tiledProducts = 16 // of a tiled product count as one multiplication
)

// A front's unknowns are numbered 2*bus for a price, 2*bus+1 for an angle, and then the limits.
type front struct {
	parent        *front
	children      []*front
	regions       []int
	removed, rest []int32 // buses
	index, below  int     // its place in the order, and how many fronts are below it
	leastWork     int64   // with theirs

	// Each factoring sets these.
	unknowns       []int32
	singles, ends  int       // how many of those are limits that it removes first, and where its pivots end
	paired         int       // where its removed buses end
	passed         []passing // the limits among the rest
	stride         int
	upper, inverse []float64 // the pivots' rows, and for each the diagonal and the other entry of its block's inverse
	cells          *[]float64
	work           int64        // with that of all below it
	above          []int        // the places of its rest in its parent
	y              []float64    // by unknown, during a solve
	awaited        atomic.Int32 // children, during a climb
}

// A passing limit has been met in so many of its regions.
type passing struct{ limit, met int32 }

// tiledStride leaves room for a row's last tile, which may start anywhere.
func tiledStride(n int) int { return (n + dense.CombineWidth + 3) / 4 * 4 }

// placePool has scratch lists by unknown, which need no clearing.
var placePool = sync.Pool{New: func() any { return new([]int32) }}

// factor works through a front whose children are done.
func (b *barrier) factor(f *front) {
	held, unknowns := placePool.Get().(*[]int32), 2*len(b.problem.Island)+len(b.limits)
	defer placePool.Put(held)
	place := slices.Grow((*held)[:0], unknowns)[:unknowns]
	*held = place
	b.layOut(f, place)
	n := len(f.unknowns)
	f.stride = tiledStride(n)
	f.cells = zeroUpperCells(n+dense.TileRows, f.stride)
	cells := *f.cells
	for _, i := range f.regions {
		b.assemble(i, cells, f.stride, place)
	}
	for _, child := range f.children {
		child.above = child.above[:0]
		for _, unknown := range child.unknowns[child.ends:] {
			child.above = append(child.above, int(place[unknown]))
		}
		addUpper(cells, f.stride, (*child.cells)[child.ends*(child.stride+1):], child.stride, child.above)
		freeCells(child.cells)
	}
	f.eliminate()
	for _, child := range f.children {
		f.work += child.work
	}
	for _, i := range f.regions {
		f.work += b.parts[i].work
	}
}

// addUpper adds the upper half of one symmetric matrix to that of another, where its rows have some places.
// Those mostly follow one another, since all the fronts list their buses in one order.
func addUpper(sum []float64, stride int, cells []float64, width int, places []int) {
	ends := make([]int, len(places)) // of the run of consecutive places that each is in
	for c := len(places) - 1; c >= 0; c-- {
		ends[c] = c + 1
		if c+1 < len(places) && places[c+1] == places[c]+1 {
			ends[c] = ends[c+1]
		}
	}
	dense.InRuns(len(places), len(places)/4, func(first, end int) {
		for r := first; r < end; r++ {
			at, row := places[r], cells[r*width:][:len(places)]
			for c := r; c < len(row); c = ends[c] {
				if to := places[c]; to >= at {
					dense.AddScaled(sum[at*stride+to:], 1, row[c:ends[c]])
					continue
				}
				for k, x := range row[c:ends[c]] {
					sum[(places[c]+k)*stride+at] += x
				}
			}
		}
	})
}

// layOut puts a front's unknowns in order. It removes the limits that it has met in all of their regions.
func (b *barrier) layOut(f *front, place []int32) {
	first, last := int32(2*len(b.problem.Island)), f == b.fronts[len(b.fronts)-1]
	var limits []passing
	meet := func(p passing) {
		at := int(place[first+p.limit])
		if at >= len(limits) || limits[at].limit != p.limit {
			at, limits = len(limits), append(limits, passing{limit: p.limit})
		}
		place[first+p.limit] = int32(at)
		limits[at].met += p.met
	}
	for _, i := range f.regions {
		for _, limit := range b.parts[i].limits {
			meet(passing{limit, 1})
		}
	}
	for _, child := range f.children {
		for _, p := range child.passed {
			meet(p)
		}
	}
	f.unknowns, f.passed = f.unknowns[:0], f.passed[:0]
	for _, p := range limits {
		if last || p.met < b.limits[p.limit].regions {
			f.passed = append(f.passed, p)
		} else {
			f.unknowns = append(f.unknowns, first+p.limit)
		}
	}
	f.singles = len(f.unknowns)
	for _, buses := range [][]int32{f.removed, f.rest} {
		for _, bus := range buses {
			f.unknowns = append(f.unknowns, 2*bus, 2*bus+1)
		}
	}
	for _, p := range f.passed {
		f.unknowns = append(f.unknowns, first+p.limit)
	}
	f.paired = f.singles + 2*len(f.removed)
	f.ends = f.paired
	if last {
		f.ends = len(f.unknowns)
	}
	for at, unknown := range f.unknowns {
		place[unknown] = int32(at)
	}
}

// mate is the other unknown of a pivot's block, or the pivot itself.
func (f *front) mate(k int) int {
	if k < f.singles || k >= f.paired {
		return k
	}
	return f.singles + ((k - f.singles) ^ 1)
}

// eliminate removes a front's first unknowns, four rows at a time. After each panel of those, all the later rows take it in side by side.
func (f *front) eliminate() {
	const panel = 64
	n, cells := len(f.unknowns), dense.Matrix{Cells: *f.cells, Stride: f.stride}
	f.inverse, f.work = slices.Grow(f.inverse[:0], 2*f.ends)[:2*f.ends], int64(cellWork*n*n)
	held := zeroCells((min(f.ends, panel) + dense.TileRows) * f.stride)
	defer freeCells(held)
	scales, taken := dense.Matrix{Cells: *held, Stride: f.stride}, 0 // what each later row takes of each of the panel's; the pivots that all have taken
	done := func(r int) int { return min(r, f.mate(r), f.ends) }
	for top := 0; top < f.ends; {
		dense.AddProducts(cells.From(top, top), scales.From(0, top), cells.From(taken, top), done(top)-taken, dense.Padded(n-top))
		for r := top; r < min(top+dense.TileRows, n); r++ {
			for k := done(top); k < done(r); k++ {
				dense.AddScaled(cells.Row(r, r, n), scales.Cells[(k-taken)*f.stride+r], cells.Row(k, r, n))
			}
			if r < f.ends && f.mate(r) <= r {
				f.invert(r, cells, scales.From(f.mate(r)-taken, 0))
			}
		}
		top += dense.TileRows
		if top < n && (top >= f.ends || top >= taken+panel) {
			dense.AddUpperProducts(cells.From(top, top), scales.From(0, top), cells.From(taken, top), done(top)-taken, n-top)
			clear(scales.Cells[:(done(top)-taken)*f.stride])
			taken = done(top)
		}
	}
	for r := range n {
		f.work += int64(done(r) * (n - r) / tiledProducts)
	}
	size := f.ends * (2*n + 1 - f.ends) / 2
	f.upper = slices.Grow(f.upper[:0], size)[:size]
	dense.InRuns(f.ends, n/4, func(from, to int) {
		for k := from; k < to; k++ {
			copy(f.row(k, k), cells.Row(k, k, n))
		}
	})
}

// row returns that of a pivot, from a column that is not before it.
func (f *front) row(k, from int) []float64 {
	n := len(f.unknowns)
	return f.upper[k*n-k*(k+1)/2:][from:n]
}

// invert finishes the block of pivots that ends at row r.
func (f *front) invert(r int, cells, scales dense.Matrix) {
	n, mate, inverse := len(f.unknowns), f.mate(r), f.inverse
	a, c, d := cells.Cells[mate*f.stride+mate], cells.Cells[mate*f.stride+r], cells.Cells[r*f.stride+r]
	if mate == r {
		inverse[2*r], inverse[2*r+1] = 1/max(math.Abs(d), leastGive), 0
	} else {
		det := a*d - c*c
		inverse[2*mate], inverse[2*mate+1], inverse[2*r], inverse[2*r+1] = d/det, -c/det, a/det, -c/det
	}
	for k := mate; k <= r; k++ {
		dense.AddScaled(scales.Row(k-mate, r+1, n), -inverse[2*k], cells.Row(k, r+1, n))
		dense.AddScaled(scales.Row(k-mate, r+1, n), -inverse[2*k+1], cells.Row(f.mate(k), r+1, n))
	}
}

// reduce and then extend turn the right sides in x, by unknown, into the solution.
func (f *front) reduce(x []float64) {
	y := slices.Grow(f.y[:0], len(f.unknowns))[:len(f.unknowns)]
	clear(y[f.ends:])
	for k, unknown := range f.unknowns[:f.ends] {
		y[k] = x[unknown]
	}
	for _, child := range f.children {
		for k, at := range child.above {
			y[at] += child.y[child.ends+k]
		}
	}
	for k := range f.ends {
		mate := f.mate(k)
		from := max(k, mate) + 1
		dense.AddScaled(y[from:], -y[k]*f.inverse[2*k]-y[mate]*f.inverse[2*k+1], f.row(k, from))
	}
	f.y = y
}

func (f *front) extend(x []float64) {
	y := f.y
	rest := func(k int) []float64 { return f.row(min(k, f.ends-1), f.ends) }
	dense.InRuns((f.ends+3)/4, len(y)-f.ends, func(from, to int) { // most of the work, in the order of memory
		for k := 4 * from; k < 4*to; k += 4 {
			var four [4]float64
			four[0], four[1], four[2], four[3] = dense.Dot4(y[f.ends:], rest(k), rest(k+1), rest(k+2), rest(k+3))
			dense.AddScaled(y[k:], -1, four[:min(4, f.ends-k)])
		}
	})
	for k := f.ends - 1; k >= 0; k-- {
		mate := f.mate(k)
		from := max(k, mate) + 1
		y[k] -= dense.Dot(y[from:f.ends], f.row(k, from))
		if mate >= k {
			y[k], y[mate] = y[k]*f.inverse[2*k]+y[mate]*f.inverse[2*k+1], y[mate]*f.inverse[2*mate]+y[k]*f.inverse[2*mate+1]
			x[f.unknowns[k]], x[f.unknowns[mate]] = y[k], y[mate]
		}
	}
	for _, child := range f.children {
		for k, at := range child.above {
			child.y[child.ends+k] = y[at]
		}
	}
}
