package clearing

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// ShiftFactors caches, for rows that were lately in a working set, how the
// row's value follows each bus's injection. Each costs a sparse solve.
type ShiftFactors struct {
	rows      map[market.RowKey]*shiftFactor
	solves    int
	zeros     []float64 // the values of every row that has no branch
	workspace workspace
	fronts    []*front // see fronts.go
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
	values := make([][]float64, len(rows))
	var missing []int
	var fresh []*shiftFactor
	for k, j := range rows {
		if sum := m.Rows[j].Sum; sum != nil && len(sum.Rows)+len(sum.Driven) == 0 {
			if s.zeros == nil {
				s.zeros = make([]float64, len(m.Island))
			}
			values[k] = s.zeros
			continue
		}
		f := s.rows[m.Rows[j].Key]
		if terms := m.TermsOf(j); f == nil || f.wide != m.Stiff || j < len(m.Roots) || !slices.Equal(f.terms, terms) {
			f = &shiftFactor{terms: terms, values: make([]float64, len(m.Island)), wide: m.Stiff}
			s.rows[m.Rows[j].Key] = f
			missing, fresh = append(missing, j), append(fresh, f)
		}
		f.used = s.solves
		values[k] = f.values
	}
	meterSolves(m, len(missing))
	batch := len(dense.Eight{})
	if m.Stiff {
		batch = 1
	}
	dense.InRuns((len(missing)+batch-1)/batch, 4*m.Factor.Size()+20*len(m.Island), func(from, to int) {
		x := eightsByBus(m)
		defer eightsPool.Put(x)
		for k := from * batch; k < min(to*batch, len(missing)); k += batch {
			if end := min(k+batch, len(missing)); m.Stiff {
				solveWide(m, missing[k], fresh[k].values)
			} else {
				solveEight(m, missing[k:end], fresh[k:end], *x)
			}
		}
	})
	return values
}

// pullOf writes the pull of row j into x.
func pullOf(m *market.Problem, j int, x sparse.Vector) {
	// A fresh page of memory that is read before it is written costs two faults, and
	// the second interrupts every worker. That took longer than the solve.
	clear(x.Coarse)
	r := &m.Rows[j]
	if r.Sum == nil {
		model.PullOn(x.From(r.Start), r.Terms, -1)
		return
	}
	r.Sum.PullOn(x, -1)
	for n, part := range r.Sum.Rows {
		model.PullOn(x.From(m.Rows[part].Start), m.Rows[part].Terms, -r.Sum.Parts[n].Weight)
	}
}

func solveWide(m *market.Problem, j int, values []float64) {
	x, atRoots := sparse.NewVector(values, true), make([]float64, len(m.Roots))
	if j < len(m.Roots) {
		atRoots[j] = 1
	}
	pullOf(m, j, x)
	x.Solve(m.Factor, sparse.Plain(atRoots))
}

var eightsPool = sync.Pool{New: func() any { return new([]dense.Eight) }}

// eightsByBus returns scratch memory from eightsPool.
func eightsByBus(m *market.Problem) *[]dense.Eight {
	x := eightsPool.Get().(*[]dense.Eight)
	*x = slices.Grow((*x)[:0], len(m.Island))[:len(m.Island)]
	return x
}

// solveEight finds the values of up to eight rows. x is scratch.
func solveEight(m *market.Problem, rows []int, factors []*shiftFactor, x []dense.Eight) {
	clear(x)
	for k, j := range rows {
		pullOf(m, j, sparse.Plain(factors[k].values))
		for bus, pull := range factors[k].values {
			if pull != 0 {
				x[bus][k] = pull
			}
		}
	}
	m.Factor.SolveEight(x)
	for k, j := range rows {
		for bus := range factors[k].values {
			factors[k].values[bus] = x[bus][k]
			if m.Island[bus] == j { // the row is that island's balance
				factors[k].values[bus] = 1
			}
		}
	}
}

// release drops the values of a row that has left the working set, if the cache is far over its bound.
func (s *ShiftFactors) release(m *market.Problem, j int) {
	if len(s.rows)*len(m.Island) > 2*cachedValues {
		delete(s.rows, m.Rows[j].Key)
	}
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
	if s.workspace.size() > cachedValues {
		s.workspace = workspace{}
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
	x, atRoots := m.AddPull(sparse.NewVector(make([]float64, len(m.Island)), m.Stiff), change), make([]float64, len(m.Roots))
	dense.AddScaled(atRoots, -1, change[:len(m.Roots)])
	return m.Correction(x, sparse.Plain(atRoots))
}
