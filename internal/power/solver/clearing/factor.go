package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// This file keeps an auction's factor in step with its active rows and marginal offers.

// A response is a marginal offer's or a mode's part in the factor. Its effects last only until the active rows change.
type response struct {
	effects []float64 // by slot
	slope   float64
}

func responsesOf(offers []*offer) []response {
	list := make([]response, len(offers))
	for k, o := range offers {
		list[k] = response{o.column.effects, o.slope}
	}
	return list
}

// factored returns the responses that the factor has.
func (a *auction) factored() []response {
	list := make([]response, 0, len(a.listed)+len(a.listedPlants))
	for _, o := range a.listed {
		if o.marginal {
			list = append(list, response{o.column.effects, o.slope})
		}
	}
	for _, p := range a.listedPlants {
		list = a.appendModes(list, p, p.factored)
	}
	return list
}

// addRows activates those that a start brings. The caller must then compute the factor afresh.
func (a *auction) addRows(rows []int) {
	for j, factors := range a.factors.localsFirst(a.problem, rows, a.keys) {
		a.addRow(j, math.Copysign(1, a.point.Multipliers[j]), factors)
	}
	a.extendWatch(0, 0)
}

func (a *auction) addRow(j int, side float64, factors []float64) {
	r := &a.problem.Rows[j]
	a.isActive[j], a.last = true, nil
	row := newActiveRow(a.problem, j, a.keys, factors)
	row.dualRow = dualRow{lowMW: r.LowMW, highMW: r.HighMW, ceiling: r.Ceiling, multiplier: a.point.Multipliers[j], side: side}
	row.flowMW = a.problem.FlowMW(a.point, j)
	if row.group >= 0 {
		row.priceCap = a.problem.Overloads[row.group].Price
	}
	row.slot = len(a.active)
	a.active = append(a.active, row)
}

// refactor computes the factor from nothing, for those of some offers that are marginal now.
func (a *auction) refactor(among []*offer) {
	a.settle()
	var joining []*offer
	for _, o := range among {
		o.marginal = o.inside()
		if o.marginal && !o.listed {
			joining = append(joining, o)
		}
	}
	a.enlist(joining)
	a.factorAfresh()
}

// factorAfresh computes it for the offers that are marked as marginal, and the plants' modes.
func (a *auction) factorAfresh() {
	a.sortSlots()
	a.renewModes()
	slices.SortFunc(a.listed, func(x, y *offer) int { return x.index - y.index }) // by region, so that zeros lie together
	n, marginal := len(a.active), a.factored()
	a.problem.Work += factorWork(n, len(marginal))
	scaled := dense.Matrix{Stride: dense.StrideFor(n)}
	a.scaled = slices.Grow(a.scaled[:0], len(marginal)*scaled.Stride)
	scaled.Cells = a.scaled[:len(marginal)*scaled.Stride]
	dense.InRuns(len(marginal), 1+n/2, func(from, to int) {
		clear(scaled.Cells[from*scaled.Stride : to*scaled.Stride])
		for k := from; k < to; k++ {
			dense.AddScaled(scaled.Row(k, 0, n), math.Sqrt(marginal[k].slope), marginal[k].effects)
		}
	})
	for {
		dense.AddUpperProducts(a.factor.blank(n), scaled, scaled, len(marginal), n)
		if a.factor.decompose(a.dampingOf) || a.damping >= model.MaxMoney {
			return
		}
		a.damping *= 10
	}
}

func factorWork(rows, marginal int) int64 {
	return int64(rows) * int64(rows) * int64(marginal+rows) / 24
}

// damp sets the damping for the bids' present slopes. The caller must then compute the factor afresh.
func (a *auction) damp(least float64) {
	a.damping = least
	for k := range a.bids() {
		a.damping = max(a.damping, dampingShare*a.offers[k].slope)
	}
}

func (a *auction) dampingOf(response float64) float64 { return max(a.damping, dampingShare*response) }

// grow appends a row of the response to the factor. With damping no squared pivot can be
// smaller than that. If one is, rounding has overtaken the damping, and grow returns false.
func (a *auction) grow(row []float64) bool {
	last := len(row) - 1
	damping := a.dampingOf(row[last])
	row[last] += damping
	a.factor.grow(row, damping/4)
	return row[last]*row[last] > damping/2
}

// activate takes in some more rows, each at one side of its bounds.
func (a *auction) activate(rows []int, sides []float64) {
	if len(rows) == 0 {
		return
	}
	old := len(a.active)
	for i, factors := range a.factors.lessKeys(a.problem, rows, a.keys) {
		a.addRow(rows[i], sides[i], factors)
	}
	a.extendColumns(a.columns, old)
	a.extendWatch(0, old)
	n, marginal := len(a.active), a.factored()
	response := lastResponses(marginal, old, n)
	a.problem.Work += int64(len(rows) * (n*(n+len(marginal)/4) + len(a.problem.Island) + 20*len(a.listed)))
	for i := range rows {
		if !a.grow(a.byRow(response.Row(i, 0, n))[:old+i+1]) {
			a.refactor(a.listed)
			return
		}
	}
}

// lastResponses returns the rows of the response from one on, by slot, given the marginal offers' parts in it.
func lastResponses(columns []response, first, n int) dense.Matrix {
	const depth = 64
	height, width := dense.Padded(n-first), dense.Padded(n)
	parts := min(1+len(columns)/depth, 2*parallel.MostHands)
	sums := dense.MapRuns(parts, len(columns)/parts*n*(4+n-first)/20, func(from, to int) dense.Matrix {
		cells := zeroCells(depth * (height + width))
		defer freeCells(cells)
		both := dense.Matrix{Cells: *cells, Stride: height + width} // the scaled end of a column, and then all of it
		sum := dense.Matrix{Cells: make([]float64, (n-first+dense.TileRows-1)*width), Stride: width}
		for top, end := from*len(columns)/parts, to*len(columns)/parts; top < end; top += depth {
			count := min(depth, end-top)
			for k, column := range columns[top : top+count] {
				copy(both.Row(k, height, height+n), column.effects)
				for i, mw := range column.effects[first:n] {
					both.Cells[k*both.Stride+i] = column.slope * mw
				}
			}
			for i := 0; i < n-first; i += dense.TileRows {
				dense.AddProducts(sum.From(i, 0), both.From(0, i), both.From(0, height), count, width)
			}
		}
		return sum
	})
	for _, sum := range sums[1:] {
		dense.AddScaled(sums[0].Cells, 1, sum.Cells)
	}
	return sums[0]
}

func (a *auction) deactivate(i int) {
	a.isActive[a.active[i].index], a.last = false, nil
	a.factors.release(a.problem, a.active[i].index)
	slot := a.active[i].slot
	if a.active[i].unlisted != 0 {
		a.left = append(a.left, a.active[i])
	}
	a.active = slices.Delete(a.active, i, i+1)
	a.factor.shrink(i)
	a.freeSlot(slot)
	a.problem.Work += int64(len(a.active) * (len(a.active) + len(a.listed)/4))
}

// amend brings the factor in line with the offers that are marginal now, and reports
// whether any had changed.
func (a *auction) amend(among []*offer) bool {
	joining, leaving := sift(among, func(run []*offer) (joining, leaving []*offer) {
		for _, o := range run {
			switch {
			case o.inside() == o.marginal:
			case o.marginal:
				leaving = append(leaving, o)
			default:
				joining = append(joining, o)
			}
		}
		return joining, leaving
	})
	changes := len(joining) + len(leaving) + a.countChangedModes()
	if a.tooMany(changes) {
		a.refactor(among)
		return true
	}
	a.enlist(slices.DeleteFunc(slices.Clone(joining), func(o *offer) bool { return o.listed }))
	for _, o := range joining {
		o.marginal = true
	}
	for _, o := range leaving {
		o.marginal = false
	}
	if !a.exchange(a.exchangeModes(responsesOf(joining), responsesOf(leaving))) {
		a.refactor(a.listed)
	}
	return changes > 0
}

// tooMany reports whether so many amendments would take longer than a new factor.
func (a *auction) tooMany(changes int) bool {
	const few, rowsPerChange = 10, 50
	return changes > few && changes > (a.countMarginal()+len(a.active))/rowsPerChange+few
}

func (a *auction) countMarginal() (n int) {
	for _, o := range a.listed {
		if o.marginal {
			n++
		}
	}
	return n
}

// exchange amends the factor, and reports whether rounding let it. Offers that join go
// first, since the matrix may be all but singular without them.
func (a *auction) exchange(joining, leaving []response) bool {
	a.problem.Work += int64((len(joining) + len(leaving)) * 2 * len(a.active) * len(a.active))
	changes := slices.Concat(joining, leaving)
	for k := range leaving {
		changes[len(joining)+k].slope *= -1
	}
	for some := range slices.Chunk(changes, amendedAtOnce) {
		lists, weights := make([][]float64, len(some)), make([]float64, len(some))
		for k, o := range some {
			lists[k], weights[k] = slices.Clone(a.byRow(o.effects)), o.slope
		}
		if !a.factor.amend(lists, weights) {
			return false
		}
	}
	return true
}
