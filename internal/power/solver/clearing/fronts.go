package clearing

import (
	"container/heap"
	"math"
	"math/bits"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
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

const absorbedShare = 0.3 // a front that removes less than this share of what it passes on is done with its parent's

// A front's unknowns are numbered 2*bus for a price, 2*bus+1 for an angle, and then the limits.
type front struct {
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
	work           int64     // with that of all below it
	above          []int     // the places of its rest in its parent
	y              []float64 // by unknown, during a solve
}

// A passing limit has been met in so many of its regions.
type passing struct{ limit, met int32 }

type merger struct{ cost, a, b int }

type mergers []merger

func (h mergers) Len() int           { return len(h) }
func (h mergers) Less(i, j int) bool { return h[i].cost < h[j].cost }
func (h mergers) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *mergers) Push(x any)        { *h = append(*h, x.(merger)) }
func (h *mergers) Pop() (x any)      { x, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]; return x }

// planFronts always merges the two neighbours that leave the shortest border. It returns the fronts, each after its children.
func planFronts(n *market.Network) (order []*front) {
	all, holders := make([]*front, len(n.Equivalents)), make([][]int, len(n.Island))
	for i := range all {
		all[i] = &front{regions: []int{i}}
		for bus := n.Start[i]; bus < n.Start[i+1]; bus++ {
			all[i].rest, holders[bus] = append(all[i].rest, int32(bus)), []int{i}
		}
	}
	for _, t := range n.Ties {
		for _, end := range t.Terms {
			if i := t.Ends[0].Input; !slices.Contains(holders[end.Bus], i) {
				all[i].rest, holders[end.Bus] = append(all[i].rest, int32(end.Bus)), append(holders[end.Bus], i)
			}
		}
	}
	top, queue := &front{}, &mergers{}
	left := make([]int, len(n.Roots)) // by island: its buses that no front removes yet
	for _, island := range n.Island {
		left[island]++
	}
	for _, root := range n.Roots {
		holders[root] = append(holders[root], -1)
	}
	settle := func(i int) {
		f, saved, neighbours := all[i], map[int]int{}, []int(nil)
		f.rest = slices.DeleteFunc(f.rest, func(bus int32) bool {
			if len(holders[bus]) == 1 {
				f.removed = append(f.removed, bus)
				left[n.Island[bus]]--
			}
			for _, j := range holders[bus] {
				if j >= 0 && j < i {
					if saved[j] == 0 {
						neighbours = append(neighbours, j)
					}
					saved[j] += 1 + 2/len(holders[bus])
				}
			}
			return len(holders[bus]) == 1
		})
		// A root must be the last of its island to go. If all waited for the top, a storm would make that front huge.
		f.rest = slices.DeleteFunc(f.rest, func(bus int32) bool {
			island := n.Island[bus]
			last := n.Roots[island] == int(bus) && left[island] == 1 && len(holders[bus]) == 2
			if last {
				f.removed = append(f.removed, bus)
			}
			return last
		})
		for _, j := range neighbours {
			heap.Push(queue, merger{len(f.rest) + len(all[j].rest) - saved[j], j, i})
		}
	}
	for i := range all {
		settle(i)
	}
	for queue.Len() > 0 {
		next := heap.Pop(queue).(merger)
		a, b := all[next.a], all[next.b]
		if a == nil || b == nil {
			continue
		}
		f := &front{rest: slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.rest, b.rest))))}
		for _, bus := range f.rest {
			holders[bus] = append(slices.DeleteFunc(holders[bus], func(i int) bool { return i == next.a || i == next.b }), len(all))
		}
		for _, child := range []*front{a, b} {
			if float64(len(child.removed)) < absorbedShare*float64(len(child.rest)) {
				f.children, f.regions, f.removed = append(f.children, child.children...), append(f.regions, child.regions...), append(f.removed, child.removed...)
			} else {
				f.children = append(f.children, child)
			}
		}
		all[next.a], all[next.b] = nil, nil
		all = append(all, f)
		settle(len(all) - 1)
	}
	top.children = slices.DeleteFunc(all, func(f *front) bool { return f == nil })
	var visit func(f *front)
	visit = func(f *front) {
		n := int64(2 * (len(f.removed) + len(f.rest)))
		f.leastWork = cellWork * n * n
		for _, child := range f.children {
			visit(child)
			f.below, f.leastWork = f.below+child.below+1, f.leastWork+child.leastWork
		}
		f.index, order = len(order), append(order, f)
	}
	visit(top)
	return order
}

// cellPools has one for each capacity, in steps of up to a quarter. In a single pool every list would grow to the largest front's.
var cellPools [4 * bits.UintSize]sync.Pool

func cellPool(n int) (pool *sync.Pool, capacity int) {
	shift := max(bits.Len(uint(n))-3, 0)
	steps := (n + 1<<shift - 1) >> shift
	return &cellPools[4*shift+steps], steps << shift
}

func zeroCells(n int) *[]float64 {
	pool, capacity := cellPool(n)
	cells, reused := pool.Get().(*[]float64)
	if !reused {
		return new(make([]float64, n, capacity))
	}
	*cells = (*cells)[:n]
	clearCells(*cells)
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
	f.cells = zeroCells((n + dense.TileRows) * f.stride)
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
func addUpper(sum []float64, stride int, cells []float64, width int, places []int) {
	dense.InRuns(len(places), len(places)/2, func(first, end int) {
		for r := first; r < end; r++ {
			at, row, later := places[r], cells[r*width+r:r*width+len(places)], places[r:]
			for c, x := range row {
				if to := later[c]; to >= at {
					sum[at*stride+to] += x
				} else {
					sum[to*stride+at] += x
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
	for k := 0; k < f.ends; k += 4 { // most of the work, in the order of memory
		var four [4]float64
		four[0], four[1], four[2], four[3] = dense.Dot4(y[f.ends:], rest(k), rest(k+1), rest(k+2), rest(k+3))
		dense.AddScaled(y[k:], -1, four[:min(4, f.ends-k)])
	}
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

// softened is the weight that a front has for a link or a term. A front has no fine parts, so a closed breaker counts
// as a very short line. That only bends a step a little, since the misfits are measured on the true network.
func softened(mwPerRad float64) float64 {
	const breakerShare = 1e-10 // breakers in a loop keep their proportions
	if !sparse.Stiff(mwPerRad) {
		return mwPerRad
	}
	return math.Copysign(max(sparse.StiffWeight, breakerShare*math.Abs(mwPerRad)), mwPerRad)
}

func (b *barrier) assemble(i int, cells []float64, stride int, place []int32) {
	m, p := b.problem, &b.parts[i]
	to := make([]int, 0, p.buses+len(p.limits))
	for bus := range p.buses {
		to = append(to, int(place[2*(m.Start[i]+bus)]))
	}
	for _, limit := range p.limits {
		to = append(to, int(place[2*len(m.Island)+int(limit)]))
	}
	addUpper(cells, stride, p.response, p.stride, to)
	pull := func(at, bus int, mwPerRad float64) {
		if angle := int(place[2*bus+1]); m.Roots[m.Island[bus]] != bus {
			cells[min(at, angle)*stride+max(at, angle)] -= mwPerRad
		}
	}
	join := func(from, to int, weight float64) {
		weight = softened(weight)
		pull(int(place[2*from]), from, weight)
		pull(int(place[2*from]), to, -weight)
		pull(int(place[2*to]), from, -weight)
		pull(int(place[2*to]), to, weight)
	}
	for _, l := range m.Equivalents[i].Links {
		join(m.Start[i]+l.From, m.Start[i]+l.To, l.Weight)
	}
	for _, k := range p.ties {
		join(m.Ties[k].Terms[0].Bus, m.Ties[k].Terms[1].Bus, m.Ties[k].MWPerRad)
	}
	for _, u := range p.uses {
		r := &m.Rows[u.row]
		origin := contingency.LargestTerm(r.Terms)
		for k, t := range r.Terms {
			if k != origin { // whose own term is whatever cancels the others
				pull(to[p.buses+u.limit], r.Start+t.Bus, u.weight*softened(t.MWPerRad))
				pull(to[p.buses+u.limit], r.Start+r.Terms[origin].Bus, -u.weight*softened(t.MWPerRad))
			}
		}
	}
	for bus := m.Start[i]; bus < m.Start[i+1]; bus++ {
		if island := m.Island[bus]; m.Roots[island] == bus {
			cells[int(place[2*bus])*(stride+1)] += b.limits[island].give() + b.limits[island].over.give()
			cells[int(place[2*bus+1])*(stride+1)] = -1
		}
	}
}
