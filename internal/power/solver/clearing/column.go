package clearing

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// This file keeps what each listed offer does to each active row.

// A column has what one MW of an offer adds to each active row's flow, while that offer or a twin of it is listed.
// It goes by slot, and a row that leaves gives its slot to the last, so that no column ever has to close up.
type column struct {
	of              *offer
	twins           *offer // the first of all its offers that are in no plant
	effects         []float64
	listed, watched bool
	place           int32   // among the watched
	move            float64 // of its offers' prices, in the step at hand
	// Its price has moved by travel since all lifts were measured. Below fall or above rise, one of its resting offers moves.
	travel, fall, rise float64
}

// giveColumns returns them all.
func giveColumns(offers []offer) []column {
	numbers, count := make([]int32, len(offers)), int32(0)
	lastAward := map[[2]market.Use]*offer{} // by its first use and its last; thousands have the same few columns
	for k := range offers {
		o := &offers[k]
		like := &offers[k-o.twin]
		if len(o.shiftFactors) == 0 && len(o.uses) > 0 {
			key := [2]market.Use{o.uses[0], o.uses[len(o.uses)-1]}
			like = cmp.Or(lastAward[key], o)
			if like == o || !slices.Equal(like.uses, o.uses) {
				lastAward[key] = o
			}
		}
		if like != o && slices.Equal(like.uses, o.uses) {
			numbers[k] = numbers[like.index]
		} else {
			numbers[k] = count
			count++
		}
	}
	columns := make([]column, count)
	for k, n := range numbers {
		o, c := &offers[k], &columns[n]
		o.column, c.of = c, cmp.Or(c.of, o)
		if !o.inPlant {
			o.nextTwin, c.twins = c.twins, o
		}
	}
	return columns
}

// An activeRow is held at a bound, less its group's key if it has one.
type activeRow struct {
	dualRow
	index      int       // among the market's rows
	group, key int       // or -1
	priceCap   float64   // of its group
	slot       int       // in the columns
	factors    []float64 // see ShiftFactors
	locals     []local
	// In a sprint, these are the changes of its multiplier that unlisted offers and the watch have not seen.
	unlisted, unwatched float64
}

// A local is a part of a row's flow that does not pass through a region's boundary. It is an offer's shift factor for one of the region's lines.
type local struct {
	input   int
	fromEnd int // of the shift factors
	weight  float64
}

// newActiveRow describes row j. keys are by group, and may be nil.
func newActiveRow(m *market.Problem, j int, keys []int, factors []float64) activeRow {
	r := activeRow{index: j, group: groupOf(m, j), key: noKey, factors: factors}
	r.addLocals(m, j, 1)
	if r.group >= 0 && keys != nil && keys[r.group] != noKey {
		r.key = keys[r.group]
		r.addLocals(m, r.key, -1)
	}
	return r
}

func (r *activeRow) addLocals(m *market.Problem, j int, weight float64) {
	if row := &m.Rows[j]; row.Sum != nil {
		for k, part := range row.Sum.Rows {
			r.addLocals(m, part, weight*row.Sum.Parts[k].Weight)
		}
	} else if j >= m.FirstLine[0] {
		r.locals = append(r.locals, local{row.Input, m.FirstLine[row.Input+1] - j, weight})
	}
}

// effects writes what one MW of an offer adds to each of some rows' flows.
func effects(mw []float64, m *market.Problem, o *offer, rows []activeRow) {
	if o.link != nil {
		for i := range rows {
			mw[i] = o.link.AtBuses(rows[i].factors) + o.link.Sums.On(rows[i].index)
			for _, l := range rows[i].locals {
				mw[i] += float64(l.weight * o.link.OnLine(m.FirstLine[l.input+1]-l.fromEnd))
			}
		}
		return
	}
	buses, first := o.atBoundary(m)
	i := 0
	for ; i+4 <= len(rows); i += 4 {
		r := rows[i : i+4]
		mw[i], mw[i+1], mw[i+2], mw[i+3] = dense.Dot4(buses, r[0].factors[first:], r[1].factors[first:], r[2].factors[first:], r[3].factors[first:])
	}
	for ; i < len(rows); i++ {
		mw[i] = dense.Dot(buses, rows[i].factors[first:])
	}
	addLocalEffects(mw, o, rows)
}

// atBoundary returns an offer's shift factors for its region's boundary buses, and the bus of the first.
func (o *offer) atBoundary(m *market.Problem) (factors []float64, first int) {
	factors = o.shiftFactors[:max(0, len(o.shiftFactors)-(m.FirstLine[o.input+1]-m.FirstLine[o.input]))]
	return factors, m.Start[o.input+1] - len(factors)
}

func addLocalEffects(mw []float64, o *offer, rows []activeRow) {
	v := o.shiftFactors
	for i := range rows {
		if len(o.uses) > 0 {
			mw[i] += o.uses.On(rows[i].index) - o.uses.On(rows[i].key)
		}
		for _, l := range rows[i].locals {
			if l.input == o.input && l.fromEnd <= len(v) {
				mw[i] += float64(l.weight * v[len(v)-l.fromEnd])
			}
		}
	}
}

// enlist gives offers the columns that they keep for as long as they are listed.
func (a *auction) enlist(offers []*offer) {
	for _, o := range offers {
		o.listed = true
	}
	a.listed = append(a.listed, offers...)
	a.giveEffects(offers)
}

func (a *auction) giveEffects(offers []*offer) {
	if len(offers) == 0 {
		return
	}
	old := len(a.columns)
	for _, o := range offers {
		buses, _ := o.atBoundary(a.problem)
		a.problem.Work += int64(len(a.active) * (10 + len(buses)/4))
		if c := o.column; !c.listed {
			c.listed, a.columns = true, append(a.columns, c)
			if cap(c.effects) < len(a.active) {
				c.effects = a.newCells(len(a.active) + len(a.active)/8 + 2*rowsPerAdmission)
			}
		}
	}
	a.extendColumns(a.columns[old:], 0)
}

// unlistAll is for a start from other multipliers.
func (a *auction) unlistAll() {
	for _, o := range a.listed {
		o.listed, o.marginal = false, false
	}
	for _, c := range a.watch.columns {
		c.watched = false
	}
	for _, p := range a.watch.plants {
		p.watched = false
	}
	a.listed, a.watch.columns, a.watch.plants = nil, nil, nil
	a.keepPlants(func(*plant) bool { return false })
	a.dropColumns()
}

// dropColumns follows the removal of some offers from the shortlist.
func (a *auction) dropColumns() {
	for _, c := range a.columns {
		c.listed = false
	}
	for _, o := range a.listed {
		o.column.listed = true
	}
	for _, p := range a.listedPlants {
		for i := range p.members {
			p.members[i].column.listed = true
		}
	}
	a.columns = slices.DeleteFunc(a.columns, func(c *column) bool { return !c.listed })
}

// extendColumns works out some columns for the active rows from the first on.
func (a *auction) extendColumns(columns []*column, first int) {
	rows := a.active[first:]
	for _, c := range columns {
		c.effects = slices.Grow(c.effects[:first], len(rows))[:len(a.active)]
	}
	eachEffect(a.problem, rows, offersOfColumns(columns), func(top, k int, mw []float64) {
		for i, x := range mw {
			columns[k].effects[rows[top+i].slot] = x
		}
	})
}

// freeSlot follows the removal of an active row.
func (a *auction) freeSlot(slot int) {
	last := len(a.active)
	for i := range a.active {
		if a.active[i].slot == last {
			a.active[i].slot = slot
		}
	}
	a.watch.freeSlot(slot)
	for _, c := range a.columns {
		c.effects[slot] = c.effects[last]
		c.effects = c.effects[:last]
	}
}

// sortSlots puts the columns in the order of the active rows.
func (a *auction) sortSlots() {
	var moved, slots []int
	for i := range a.active {
		if r := &a.active[i]; r.slot != i {
			moved, slots = append(moved, i), append(slots, r.slot)
			r.slot = i
		}
	}
	watched := slices.Clone(a.watch.effects)
	for k, i := range moved {
		a.watch.effects[i] = watched[slots[k]]
	}
	dense.InRuns(len(a.columns), len(moved), func(from, to int) {
		mw := make([]float64, len(moved))
		for _, c := range a.columns[from:to] {
			for k, slot := range slots {
				mw[k] = c.effects[slot]
			}
			for k, i := range moved {
				c.effects[i] = mw[k]
			}
		}
	})
}

// byRow puts a list by slot in the order of the active rows. The next call reuses the memory.
func (a *auction) byRow(bySlot []float64) []float64 {
	a.sorted = a.sorted[:0]
	for i := range a.active {
		a.sorted = append(a.sorted, bySlot[a.active[i].slot])
	}
	return a.sorted
}

// A workspace is the memory that one auction leaves to the next. Fresh pages would cost more than the sums on them.
type workspace struct {
	factor cholesky
	watch  watch
	scaled []float64 // scratch for factorOf
	cells  []float64 // its length is what this auction's columns have used
}

func (w *workspace) newCells(n int) []float64 {
	used := len(w.cells)
	if used+n > cap(w.cells) {
		w.cells, used = make([]float64, 0, max(n, min(2*cap(w.cells)+64*n, cachedValues))), 0
	}
	w.cells = w.cells[:used+n]
	return w.cells[used : used+n : used+n]
}

func (w *workspace) size() int {
	return cap(w.factor.Cells) + cap(w.scaled) + cap(w.cells) + cap(w.watch.effects)*len(w.watch.moved)/2
}
