package clearing

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

var tilePool = sync.Pool{New: func() any { return new([]float64) }}

const (
	tileRows              = 64
	leastBatch, mostBatch = 3, 128 // offers; fewer do not pay for laying the rows side by side
)

// eachEffect is effects for many offers. It calls do with what the k-th adds to a few rows, from the top one on. The calls run side by side.
func eachEffect(m *market.Problem, rows []activeRow, offers []*offer, do func(top, k int, mw []float64)) {
	if len(rows) == 0 {
		return
	}
	eachNs := 2*offerNs + len(rows)*(2+len(m.Island)/len(m.In)/8)
	dense.MapRuns(len(offers), eachNs, func(from, to int) (none struct{}) {
		t := tile{cells: tilePool.Get().(*[]float64), mw: make([]float64, tileRows)}
		defer tilePool.Put(t.cells)
		for end := from; from < to; from = end {
			for end++; end < min(to, from+mostBatch) && offers[end].input == offers[from].input; {
				end++
			}
			for top := 0; top < len(rows); top += tileRows {
				t.lay(m, rows[top:min(top+tileRows, len(rows))], offers[from:end])
				for k := from; k < end; k++ {
					do(top, k, t.effects(m, offers[k]))
				}
			}
		}
		return none
	})
}

// A tile has some rows' shift factors at one region's boundary, bus by bus.
type tile struct {
	rows   []activeRow
	local  []int // those that have a line of the region, or an entry
	stride int   // 0 if they are not laid
	cells  *[]float64
	mw     []float64
}

func (t *tile) lay(m *market.Problem, rows []activeRow, offers []*offer) {
	t.rows, t.local, t.stride = rows, t.local[:0], 0
	if len(offers) < leastBatch || len(rows) < dense.TileRows {
		return
	}
	input, stride := offers[0].input, dense.Padded(len(rows))
	size := (m.Start[input+1] - m.Start[input]) * stride
	cells := slices.Grow((*t.cells)[:0], size)[:size]
	if stride > len(rows) {
		clear(cells)
	}
	for i := range rows {
		for bus, factor := range m.Buses(rows[i].factors, input) {
			cells[bus*stride+i] = factor
		}
		if m.HasEntry(rows[i].index) || slices.ContainsFunc(rows[i].locals, func(l local) bool { return l.input == input }) {
			t.local = append(t.local, i)
		}
	}
	*t.cells, t.stride = cells, stride
}

// effects returns those of one of the offers that it was laid for. The next call reuses the memory.
func (t *tile) effects(m *market.Problem, o *offer) []float64 {
	mw := t.mw[:len(t.rows)]
	if t.stride == 0 || o.link != nil {
		effects(mw, m, o, t.rows)
		return mw
	}
	buses, first := o.atBoundary(m)
	clear(t.mw[:t.stride])
	dense.Combine(t.mw[:t.stride], buses, (*t.cells)[(first-m.Start[o.input])*t.stride:], t.stride)
	for _, i := range t.local {
		addLocalEffects(mw[i:], o, t.rows[i:i+1])
	}
	return mw
}

// effectsOn returns, for each of some rows, what some MW of each offer adds to it.
func effectsOn(m *market.Problem, rows []activeRow, offers []*offer, amountsMW []float64) [][]float64 {
	byRow := make([][]float64, len(rows))
	for i := range byRow {
		byRow[i] = make([]float64, len(offers))
	}
	eachEffect(m, rows, offers, func(top, k int, mw []float64) {
		for i, x := range mw {
			byRow[top+i][k] = amountsMW[k] * x
		}
	})
	return byRow
}

func offersOfColumns(columns []*column) []*offer {
	offers := make([]*offer, len(columns))
	for k, c := range columns {
		offers[k] = c.of
	}
	return offers
}
