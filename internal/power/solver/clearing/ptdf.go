package clearing

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// ShiftFactors caches, for rows that were lately in a working set, how the
// row's value follows each bus's injection. Each costs a sparse solve.
type ShiftFactors struct {
	rows   map[market.RowKey]*shiftFactor
	solves int
	kept   *keptFactor // by the last auction
	fronts []*front    // see fronts.go
}

type shiftFactor struct {
	terms  []model.Term
	values []float64
	// wide says how the values were rounded. A witness must fail to clear a market whenever
	// its leader did, so neither may use values that were rounded for another kind of market.
	wide bool
	used int // the solve that last did
}

// cachedValues bounds the cache's memory between solves, at 64 MB, unless the
// last working set alone needs more.
const cachedValues = 8 << 20

// NewShiftFactors returns an empty cache. It serves the markets of one network.
func NewShiftFactors() *ShiftFactors { return &ShiftFactors{rows: map[market.RowKey]*shiftFactor{}} }

func (s *ShiftFactors) of(m *market.Problem, rows []int) [][]float64 {
	values, terms := make([][]float64, len(rows)), make([][]model.Term, len(rows))
	wide := m.Stiff
	dense.InParallel(len(rows), func(k int) {
		j := rows[k]
		r := &m.Rows[j]
		terms[k] = m.TermsOf(j)
		if f := s.rows[r.Key]; f != nil && f.wide == wide && j >= len(m.Roots) && slices.Equal(f.terms, terms[k]) {
			values[k] = f.values
			return
		}
		x := sparse.NewVector(make([]float64, len(m.Island)), wide)
		// A fresh page of memory that is read before it is written costs two faults, and
		// the second interrupts every worker. That took longer than the solve.
		clear(x.Coarse)
		atRoots := make([]float64, len(m.Roots))
		if j < len(m.Roots) {
			atRoots[j] = 1
		}
		if r.Sum == nil {
			model.PullOn(x.From(r.Start), r.Terms, -1)
		} else {
			for n, part := range r.Sum.Rows {
				model.PullOn(x.From(m.Rows[part].Start), m.Rows[part].Terms, -r.Sum.Parts[n].Weight)
			}
		}
		x.Solve(m.Factor, sparse.Plain(atRoots))
		values[k] = x.Coarse
	})
	for k, j := range rows {
		if f := s.rows[m.Rows[j].Key]; f == nil || &f.values[0] != &values[k][0] {
			meterSolves(m, 1)
		}
		s.rows[m.Rows[j].Key] = &shiftFactor{terms[k], values[k], wide, s.solves}
	}
	return values
}

// Trim ends a solve, and drops the rows that it did not use if there are many.
func (s *ShiftFactors) Trim(buses int) {
	if len(s.rows)*(buses+100) > cachedValues {
		for key, f := range s.rows {
			if f.used < s.solves {
				delete(s.rows, key)
			}
		}
	}
	s.solves++
}

// meterSolves counts some solves with the network's factor.
func meterSolves(m *market.Problem, count int) {
	eachNs := float64(market.SparseEntryNs)
	if m.Stiff {
		eachNs *= market.WideSolve
	}
	m.Meter.Add(int64(count)*int64(m.Factor.Size()+len(m.Island)), eachNs)
}

// priceChanges returns how a change of the multipliers moves each bus's price.
func priceChanges(m *market.Problem, change []float64) sparse.Vector {
	x, atRoots := m.Pull(change), make([]float64, len(m.Roots))
	dense.AddScaled(atRoots, -1, change[:len(m.Roots)])
	return m.Correction(x, sparse.Plain(atRoots))
}

// A keptFactor is what an auction leaves for the next, which mostly has the same rows
// and the same marginal offers, even in the next interval.
type keptFactor struct {
	factor   cholesky
	rows     []market.RowKey
	marginal []offer // only their slopes and columns count
}
