package barrier

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A model is a region's part of the problem for one interval. Its nodes are the
// buses that it sees, numbered as in the pattern: the interior, then the boundary.
type model struct {
	*pattern
	data       *grid.Region
	equivalent *Equivalent
	buses      []int       // each node's ID
	node       map[int]int // by ID
	loadMW     []float64   // less the output of generators that cannot move
	stiffness  []float64   // the sum of |b| over each node's branches
	branches   []branch
	gens       []generator // those that can move
	ranges     []limited   // of gens, then of the branches that have a limit
}

type branch struct {
	id, from, to int
	b, shiftMW   float64
	slot         int
	limit        int // its place in ranges, or -1
}

type generator struct {
	grid.Gen
	node int
}

// A limited quantity has two limits. Side 0 is the upper, and side 1 the lower.
type limited struct{ lowMW, highMW, ceiling float64 }

var sign = [2]float64{1, -1}

func (l *limited) gaps(mw float64) [2]float64 { return [2]float64{l.highMW - mw, mw - l.lowMW} }

func movable(g grid.Gen) bool { return g.InService && g.MaxMW-g.MinMW > 1e-9 }

func newModel(data *grid.Region) *model {
	m := &model{data: data}
	owned := m.number()
	m.loadMW, m.stiffness = make([]float64, len(m.buses)), make([]float64, len(m.buses))
	for _, b := range data.Buses {
		m.loadMW[m.node[b.ID]] = b.LoadMW + b.ShuntMW
	}
	for _, g := range data.Gens {
		if movable(g) {
			m.gens = append(m.gens, generator{g, m.node[g.Bus]})
			m.ranges = append(m.ranges, limited{g.MinMW, g.MaxMW, maxPenalty})
		} else if g.InService {
			m.loadMW[m.node[g.Bus]] -= g.MinMW
		}
	}
	for _, l := range owned {
		b := branch{id: l.ID, from: m.node[l.From], to: m.node[l.To], b: l.MWPerRad / angleScale, shiftMW: l.ShiftMW, limit: -1}
		if b.slot = m.slot(b.from, b.to); l.LimitMW > 0 {
			b.limit = len(m.ranges)
			m.ranges = append(m.ranges, limited{-l.LimitMW, l.LimitMW, maxPenalty / max(1, math.Abs(b.b))})
		}
		m.stiffness[b.from] += math.Abs(b.b)
		m.stiffness[b.to] += math.Abs(b.b)
		m.branches = append(m.branches, b)
	}
	return m
}

// number finds the boundary and the pattern, and returns the region's branches
// that are in service.
func (m *model) number() []grid.Branch {
	e, owned, interior := survey(m.data)
	seen := slices.Concat(interior, e.boundary())
	m.node = indexOf(seen)
	edges := make([][2]int, len(owned))
	for i, l := range owned {
		edges[i] = [2]int{m.node[l.From], m.node[l.To]}
	}
	m.pattern, m.buses = newPattern(len(seen), len(interior), edges), make([]int, len(seen))
	for i, id := range seen {
		m.buses[m.position[i]], m.node[id] = id, m.position[i]
	}
	for j := m.count; j < len(seen); j++ {
		for _, i := range m.row[m.start[j]:m.start[j+1]] {
			e.Blocks = append(e.Blocks, [2]int{int(i) - m.count, j - m.count})
		}
	}
	m.equivalent = e
	return owned
}

// survey sorts the buses that a region sees. A piece that reaches no boundary
// bus is an island, and one of its buses goes to the coordinator as its reference.
func survey(data *grid.Region) (e *Equivalent, owned []grid.Branch, interior []int) {
	e, owned = &Equivalent{Region: data.ID, Ties: data.Ties}, slices.Clone(data.Lines)
	var own []int
	for _, b := range data.Buses {
		own = append(own, b.ID)
	}
	shared := map[int]bool{}
	for _, t := range data.Ties {
		shared[t.To] = true
		if _, here := slices.BinarySearch(own, t.From); here {
			owned, e.Far = append(owned, t.Branch), append(e.Far, t.To)
		}
	}
	slices.Sort(e.Far)
	e.Far = slices.Compact(e.Far)
	owned = slices.DeleteFunc(owned, func(l grid.Branch) bool { return !l.InService })
	seen := slices.Concat(own, e.Far)
	index, edges := indexOf(seen), make([]sparse.Edge, len(owned))
	for i, l := range owned {
		edges[i] = sparse.Edge{From: index[l.From], To: index[l.To], Weight: 1}
	}
	piece, first := sparse.Pieces(edges, len(seen))
	reached := make([]bool, len(first))
	for id := range shared {
		reached[piece[index[id]]] = true
	}
	for i, id := range own {
		if shared[id] || !reached[piece[i]] {
			reached[piece[i]], e.Buses = true, append(e.Buses, id)
		} else {
			interior = append(interior, id)
		}
	}
	return e, owned, interior
}

func indexOf(ids []int) map[int]int {
	index := make(map[int]int, len(ids))
	for i, id := range ids {
		index[id] = i
	}
	return index
}

func (b *branch) flowMW(x []pair) float64 { return b.b*(x[b.from].angle-x[b.to].angle) + b.shiftMW }

// setFlows completes y, which holds a value for each range, with the flows at x.
func (m *model) setFlows(y []float64, x []pair) {
	for i := range m.branches {
		if b := &m.branches[i]; b.limit >= 0 {
			y[b.limit] = b.flowMW(x)
		}
	}
}

// residuals returns each node's Rtheta and Rlambda, for outputs y and limit prices nu.
func (m *model) residuals(x []pair, y, nu []float64) []pair {
	r := make([]pair, len(x))
	for i, mw := range m.loadMW {
		r[i].price = mw
	}
	for i := range m.branches {
		b := &m.branches[i]
		spread := x[b.from].price - x[b.to].price
		if b.limit >= 0 {
			spread += nu[b.limit]
		}
		out := pair{b.b * spread, b.flowMW(x)}
		r[b.from], r[b.to] = r[b.from].plus(out), r[b.to].minus(out)
	}
	for i := range m.gens {
		r[m.gens[i].node].price -= y[i]
	}
	return r
}
