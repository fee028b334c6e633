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
	of      *offer
	effects []float64
	listed  bool
	move    float64 // of its offers' prices, in a sprint's step
}

func giveColumns(offers []offer) {
	columns := make([]column, len(offers))
	lastAward := map[[2]market.Use]*offer{} // by its first use and its last; thousands have the same few columns
	for k := range offers {
		o := &offers[k]
		like := &offers[k-o.twin]
		if len(o.shiftFactors) == 0 && len(o.uses) > 0 {
			key := [2]market.Use{o.uses[0], o.uses[len(o.uses)-1]}
			like, lastAward[key] = cmp.Or(lastAward[key], o), o
		}
		if like != o && slices.Equal(like.uses, o.uses) {
			o.column = like.column
		} else {
			o.column, columns[k].of = &columns[k], o
		}
	}
}

// An activeRow is held at a bound, less its group's key if it has one.
type activeRow struct {
	dualRow
	index      int       // among the market's rows
	group, key int       // or -1
	slot       int       // in the columns
	factors    []float64 // see ShiftFactors
	locals     []local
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
			mw[i] = o.link.Earns(rows[i].factors)
		}
		return
	}
	v := o.shiftFactors
	buses := v[:max(0, len(v)-(m.FirstLine[o.input+1]-m.FirstLine[o.input]))]
	first, i := m.Start[o.input+1]-len(buses), 0
	for ; i+4 <= len(rows); i += 4 {
		r := rows[i : i+4]
		mw[i], mw[i+1], mw[i+2], mw[i+3] = dense.Dot4(buses, r[0].factors[first:], r[1].factors[first:], r[2].factors[first:], r[3].factors[first:])
	}
	for ; i < len(rows); i++ {
		mw[i] = dense.Dot(buses, rows[i].factors[first:])
	}
	for i := 0; i < len(rows) && len(o.uses) > 0; i++ {
		mw[i] += o.uses.On(rows[i].index) - o.uses.On(rows[i].key)
	}
	for i := range rows {
		for _, l := range rows[i].locals {
			if l.input == o.input && l.fromEnd <= len(v) {
				mw[i] += float64(l.weight * v[len(v)-l.fromEnd])
			}
		}
	}
}

// effectsOn returns, for each of some rows, what some MW of each offer adds to it.
func effectsOn(m *market.Problem, rows []activeRow, offers []*offer, amountsMW []float64) [][]float64 {
	const tile = 8 // rows whose shift factors are read side by side
	byRow := make([][]float64, len(rows))
	dense.InRuns((len(rows)+tile-1)/tile, 1+2*offerNs*len(offers), func(from, to int) {
		var mw [tile]float64
		for top := from * tile; top < min(to*tile, len(rows)); top += tile {
			some := byRow[top:min(top+tile, len(rows))]
			for i := range some {
				some[i] = make([]float64, len(offers))
			}
			for k, o := range offers {
				effects(mw[:], m, o, rows[top:top+len(some)])
				for i := range some {
					some[i][k] = amountsMW[k] * mw[i]
				}
			}
		}
	})
	return byRow
}

// enlist gives offers the columns that they keep for as long as they are listed.
func (a *auction) enlist(offers []*offer) {
	a.listed = append(a.listed, offers...)
	a.giveEffects(offers)
}

func (a *auction) giveEffects(offers []*offer) {
	if len(offers) == 0 {
		return
	}
	old := len(a.columns)
	for _, o := range offers {
		o.listed = true
		a.problem.Work += int64(len(a.active) * (10 + len(o.shiftFactors)/4))
		if c := o.column; !c.listed {
			c.listed, a.columns = true, append(a.columns, c)
			if cap(c.effects) < len(a.active) {
				c.effects = a.newCells(len(a.active) + len(a.active)/8 + 2*rowsPerAdmission)
			}
		}
	}
	a.extendColumns(a.columns[old:], 0)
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
		for _, v := range p.members {
			v.column.listed = true
		}
	}
	a.columns = slices.DeleteFunc(a.columns, func(c *column) bool { return !c.listed })
}

// extendColumns works out some columns for the active rows from the first on.
func (a *auction) extendColumns(columns []*column, first int) {
	const tile = 16 // rows whose shift factors are read side by side
	rows := a.active[first:]
	dense.InRuns(len(columns), offerNs+8*len(rows), func(from, to int) {
		var mw [tile]float64
		for _, c := range columns[from:to] {
			c.effects = slices.Grow(c.effects[:first], len(rows))[:len(a.active)]
		}
		for top := 0; top < len(rows); top += tile {
			some := rows[top:min(top+tile, len(rows))]
			for _, c := range columns[from:to] {
				effects(mw[:], a.problem, c.of, some)
				for i := range some {
					c.effects[some[i].slot] = mw[i]
				}
			}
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

func (w *workspace) size() int { return cap(w.factor.Cells) + cap(w.scaled) + cap(w.cells) }
