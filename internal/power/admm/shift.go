package admm

import "slices"

// shiftFactors caches, for rows that were lately in a working set, how the
// row's value follows each bus's injection. Each costs a sparse solve.
type shiftFactors struct {
	rows   map[rowKey]*shiftFactor
	solves int
	kept   *keptFactor // by the last auction
}

type shiftFactor struct {
	terms  []Term
	values []float64
	// wide says how the values were rounded. A witness must fail to clear a market whenever
	// its leader did, so neither may use values that were rounded for another kind of market.
	wide bool
	used int // the solve that last did
}

// cachedValues bounds the cache's memory between solves, at 64 MB, unless the
// last working set alone needs more.
const cachedValues = 8 << 20

// newShiftFactors returns an empty cache. It serves the markets of one network.
func newShiftFactors() *shiftFactors { return &shiftFactors{rows: map[rowKey]*shiftFactor{}} }

func (s *shiftFactors) of(m *market, rows []int) [][]float64 {
	values := make([][]float64, len(rows))
	inParallel(len(rows), func(k int) {
		j := rows[k]
		r := &m.rows[j]
		if f := s.rows[r.key]; f != nil && f.wide == m.wide && j >= len(m.roots) && slices.Equal(f.terms, r.terms) {
			values[k] = f.values
			return
		}
		x := m.newVector()
		// A fresh page of memory that is read before it is written costs two faults, and
		// the second interrupts every worker. That took longer than the solve.
		clear(x.Coarse)
		atRoots := make([]float64, len(m.roots))
		if j < len(m.roots) {
			atRoots[j] = 1
		}
		if r.sum == nil {
			pullOn(x.From(r.start), r.terms, -1)
		} else {
			for n, part := range r.sum.rows {
				pullOn(x.From(m.rows[part].start), m.rows[part].terms, -r.sum.Parts[n].Weight)
			}
		}
		x.Solve(m.factor, plain(atRoots))
		values[k] = x.Coarse
	})
	for k, j := range rows {
		if f := s.rows[m.rows[j].key]; f == nil || &f.values[0] != &values[k][0] {
			m.meterSolves(1)
		}
		s.rows[m.rows[j].key] = &shiftFactor{m.rows[j].terms, values[k], m.wide, s.solves}
	}
	return values
}

// trim ends a solve, and drops the rows that it did not use if there are many.
func (s *shiftFactors) trim(buses int) {
	if len(s.rows)*(buses+100) > cachedValues {
		for key, f := range s.rows {
			if f.used < s.solves {
				delete(s.rows, key)
			}
		}
	}
	s.solves++
}
