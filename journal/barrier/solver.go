package barrier

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A Solver is the coordinator's side. Reports echo the point and the mu that
// they answer, so it holds only what follows from the topology.
type Solver struct {
	members    []member
	references []int // a node of each island
	system     system
	unscaled   []block
}

// A member says where one region's report goes in the coordinator's system.
type member struct {
	equivalent   *Equivalent
	nodes, slots []int
}

// NewSolver returns a solver with empty caches.
func NewSolver() *Solver { return &Solver{} }

// Solve takes one Newton step from each region's report, however old.
func (s *Solver) Solve(in []Input) (*Update, error) {
	if len(in) == 0 || slices.ContainsFunc(in, func(x Input) bool { return x.Report == nil }) {
		return nil, errAbsent
	}
	if proof := infeasible(in); proof != nil {
		return nil, proof
	}
	if !s.describes(in) {
		s.analyse(in)
	}
	serial, mu := nextMu(in)
	x := s.newestPoint(in)
	s.assemble(in, x, mu)
	s.system.reduce(s.unscaled)
	step := make([]pair, len(x))
	s.system.extend(step, 0)
	for i := range x {
		if x[i] = x[i].plus(step[i]); !(math.Abs(x[i].angle)+math.Abs(x[i].price) < 1e100) {
			return nil, errors.New("the Newton system is singular")
		}
	}
	u := &Update{Slices: make([]Slice, len(in))}
	for i, m := range s.members {
		angles, prices := make([]float64, len(m.nodes)), make([]float64, len(m.nodes))
		for k, node := range m.nodes {
			angles[k], prices[k] = x[node].angle, x[node].price
		}
		u.Slices[i] = Slice{Serial: serial, Mu: mu, Closing: mu <= closingMu, Angles: angles, Prices: prices}
	}
	return u, nil
}

// nextMu heeds only answers to the newest update. A straggler's overshoot is
// of a larger mu, and would hold everyone back.
func nextMu(in []Input) (serial int, mu float64) {
	violation, limits := 0.0, 0
	for _, x := range in {
		r := x.Report
		if r.Serial > serial {
			serial, mu, violation = r.Serial, 0, 0
		}
		if limits += r.Limits; r.Serial == serial {
			mu, violation = max(mu, r.Mu), violation+r.Violation
		}
	}
	if serial > 0 {
		mu = min(max(muGain*violation/float64(max(1, limits)), muDown*mu, leastMu), muUp*mu, coldMu)
	}
	return serial + 1, mu
}

// newestPoint is where the step is measured from. Any point would do but for
// rounding, which this one keeps small: S is too large to multiply whole angles.
func (s *Solver) newestPoint(in []Input) []pair {
	x, serial := make([]pair, len(s.system.rhs)), make([]int, len(s.system.rhs))
	for i, m := range s.members {
		for k, node := range m.nodes {
			if r := in[i].Report; r.Serial >= serial[node] {
				x[node], serial[node] = pairAt(r.Base, k), r.Serial
			}
		}
	}
	return x
}

func pairAt(list []float64, i int) pair { return pair{list[2*i], list[2*i+1]} }

func (s *Solver) assemble(in []Input, x []pair, mu float64) {
	k := s.system.k
	clear(k)
	clear(s.system.rhs)
	add := func(node int, r pair) {
		s.system.rhs[node].a += r.angle
		s.system.rhs[node].c += r.price
	}
	for i, m := range s.members {
		r := in[i].Report
		for j, node := range m.nodes {
			add(node, pairAt(r.BaseMW, j).plus(pair{mu * r.PerMu[2*j], mu * r.PerMu[2*j+1]}))
		}
		for j, at := range m.equivalent.Blocks {
			b, row, column := r.S[j], m.nodes[at[0]], m.nodes[at[1]]
			add(row, b.of(x[column].minus(pairAt(r.Base, at[1]))))
			if row != column {
				add(column, b.transposed().of(x[row].minus(pairAt(r.Base, at[0]))))
			}
			if row < column {
				b = b.transposed()
			}
			k[m.slots[j]] = k[m.slots[j]].plus(b)
		}
	}
	for _, node := range s.references {
		k[s.system.start[node]].a++
		k[s.system.start[node]].d -= 1e-10 // an island may have no generator that can move
		add(node, pair{angle: x[node].angle})
	}
}

func (s *Solver) describes(in []Input) bool {
	if len(in) != len(s.members) {
		return false
	}
	for i := range in {
		old, e := s.members[i].equivalent, in[i].Equivalent
		if e != old && !(slices.Equal(e.Buses, old.Buses) && slices.Equal(e.Far, old.Far) && slices.Equal(e.Blocks, old.Blocks)) {
			return false
		}
		s.members[i].equivalent = e
	}
	return true
}

// analyse does the symbolic work, once for each topology.
func (s *Solver) analyse(in []Input) {
	index := map[int]int{}
	var edges [][2]int
	var links []sparse.Edge
	s.members = make([]member, len(in))
	for i := range in {
		m := member{equivalent: in[i].Equivalent}
		for _, id := range m.equivalent.boundary() {
			if _, known := index[id]; !known {
				index[id] = len(index)
			}
			m.nodes = append(m.nodes, index[id])
		}
		for _, at := range m.equivalent.Blocks {
			from, to := m.nodes[at[0]], m.nodes[at[1]]
			edges, links = append(edges, [2]int{from, to}), append(links, sparse.Edge{From: from, To: to, Weight: 1})
		}
		s.members[i] = m
	}
	p := newPattern(len(index), len(index), edges)
	s.system, s.unscaled = p.system(), make([]block, len(p.row))
	_, s.references = sparse.Pieces(links, len(index))
	for i, node := range s.references {
		s.references[i] = p.position[node]
	}
	for i := range s.members {
		m := &s.members[i]
		for k, node := range m.nodes {
			m.nodes[k] = p.position[node]
		}
		for _, at := range m.equivalent.Blocks {
			m.slots = append(m.slots, p.slot(m.nodes[at[0]], m.nodes[at[1]]))
		}
	}
}

// infeasible looks for a Farkas certificate in everyone's answer to one update.
func infeasible(in []Input) *Infeasible {
	first, length, farkas := in[0].Report, 0.0, 0.0
	for _, x := range in {
		r := x.Report
		if r.Serial != first.Serial || r.Ray.Since != first.Ray.Since || r.Ray.Since == 0 {
			return nil
		}
		length, farkas = max(length, r.Ray.Length), farkas+r.Ray.Farkas
	}
	if length <= leastRunawayBy || farkas <= provenMissMW*length {
		return nil
	}
	return &Infeasible{Cause: fmt.Sprintf("the limits cannot be met, by at least %.3f MW", farkas/length), MissMW: farkas / length}
}

// CheckInfeasible reports whether the inputs prove that there is no dispatch.
func (*Solver) CheckInfeasible(in []Input, _ *Infeasible) bool {
	return len(in) > 0 && !slices.ContainsFunc(in, func(x Input) bool { return x.Report == nil }) && infeasible(in) != nil
}
