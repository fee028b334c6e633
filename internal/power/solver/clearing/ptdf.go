package clearing

import (
	"iter"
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
	last      memory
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
	var plain, stiff []unsolved
	for k, j := range rows {
		if sum := m.Rows[j].Sum; sum != nil && len(sum.Rows)+len(sum.Driven) == 0 {
			values[k] = s.none(m)
			continue
		}
		f := s.rows[m.Rows[j].Key]
		if terms := m.TermsOf(j); f == nil || f.wide != m.Wide || j < len(m.Roots) || !slices.Equal(f.terms, terms) {
			f = &shiftFactor{terms: terms, values: make([]float64, len(m.Island)), wide: m.Wide}
			s.rows[m.Rows[j].Key] = f
			if m.Wide || m.Stiff && pullsStiffly(m, j) {
				stiff = append(stiff, unsolved{j, f.values})
			} else {
				plain = append(plain, unsolved{j, f.values})
			}
		}
		f.used = s.solves
		values[k] = f.values
	}
	meterSolves(m, len(plain)+len(stiff))
	const lanes = len(dense.Eight{})
	solveNs := 4*m.Factor.Size() + 20*len(m.Island)
	dense.InRuns(len(stiff), solveNs, func(from, to int) {
		for _, row := range stiff[from:to] {
			solveStiff(m, row)
		}
	})
	dense.InRuns((len(plain)+lanes-1)/lanes, solveNs, func(from, to int) {
		x := eightsByBus(m)
		defer eightsPool.Put(x)
		for some := range slices.Chunk(plain[from*lanes:min(to*lanes, len(plain))], lanes) {
			solveEight(m, some, *x)
		}
	})
	return values
}

// none returns the values of a row that no bus moves. The caller must not modify them.
func (s *ShiftFactors) none(m *market.Problem) []float64 {
	if s.zeros == nil {
		s.zeros = make([]float64, len(m.Island))
	}
	return s.zeros
}

// localsFirst yields some rows with their values, each less its group's key. keys may be nil.
//
// A third of the limits that bind feed a dead end, at least once their outage has happened. Nothing outside its region moves such a
// row, but for rounding. Those rows go first, by region and without that rounding. Most of their products are then zeros, and are skipped.
// Rooms, which have no values either, stay before them.
func (s *ShiftFactors) localsFirst(m *market.Problem, rows, keys []int) iter.Seq2[int, []float64] {
	const rounding = 1e-13
	values, none := s.lessKeys(m, rows, keys), s.none(m)
	type ranked struct{ at, rank int }
	order := make([]ranked, len(rows))
	dense.InRuns(len(rows), 1+len(m.Island)/8, func(from, to int) {
		for i := from; i < to; i++ {
			switch {
			case m.IsRoom(rows[i]):
				order[i] = ranked{i, -1}
			case dense.AllWithin(rounding, values[i]):
				order[i], values[i] = ranked{i, max(0, m.Rows[rows[i]].Input)}, none
			default:
				order[i] = ranked{i, len(m.In)}
			}
		}
	})
	slices.SortStableFunc(order, func(x, y ranked) int { return x.rank - y.rank })
	return func(yield func(int, []float64) bool) {
		for _, r := range order {
			if !yield(rows[r.at], values[r.at]) {
				return
			}
		}
	}
}

// An unsolved row has zeros for its values.
type unsolved struct {
	index  int
	values []float64
}

// pullsStiffly reports whether a breaker's flow is part of row j. Its pull must then cancel with fine parts.
func pullsStiffly(m *market.Problem, j int) bool {
	r := &m.Rows[j]
	if r.Sum == nil {
		return slices.ContainsFunc(r.Terms, func(t model.Term) bool { return sparse.Stiff(t.MWPerRad) })
	}
	return model.AnyStiff(r.Sum.Driven) || slices.ContainsFunc(r.Sum.Rows, func(part int) bool { return pullsStiffly(m, part) })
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

func solveStiff(m *market.Problem, row unsolved) {
	x, atRoots := sparse.NewVector(row.values, true), make([]float64, len(m.Roots))
	if row.index < len(m.Roots) {
		atRoots[row.index] = 1
	}
	pullOf(m, row.index, x)
	m.Correction(x, sparse.Plain(atRoots))
}

var eightsPool = sync.Pool{New: func() any { return new([]dense.Eight) }}

// eightsByBus returns scratch memory from eightsPool.
func eightsByBus(m *market.Problem) *[]dense.Eight {
	x := eightsPool.Get().(*[]dense.Eight)
	*x = slices.Grow((*x)[:0], len(m.Island))[:len(m.Island)]
	return x
}

// solveEight finds the values of up to eight rows. x is scratch.
func solveEight(m *market.Problem, rows []unsolved, x []dense.Eight) {
	clear(x)
	for k, row := range rows {
		pullOf(m, row.index, sparse.Plain(row.values))
		for bus, pull := range row.values {
			if pull != 0 {
				x[bus][k] = pull
			}
		}
	}
	m.Factor.SolveEight(x)
	for k, row := range rows {
		for bus := range row.values {
			row.values[bus] = x[bus][k]
			if m.Island[bus] == row.index { // the row is that island's balance
				row.values[bus] = 1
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
	if m.Wide {
		eachNs *= market.WideSolve
	}
	m.Meter.Add(int64(count)*int64(m.Factor.Size()+len(m.Island)), eachNs)
}

// priceChanges returns how a change of the multipliers moves each bus's price, given its Net too.
func priceChanges(m *market.Problem, change, net []float64) sparse.Vector {
	x, atRoots := m.AddPull(sparse.NewVector(make([]float64, len(m.Island)), m.Stiff), change, net), make([]float64, len(m.Roots))
	dense.AddScaled(atRoots, -1, change[:len(m.Roots)])
	return m.Correction(x, sparse.Plain(atRoots))
}
