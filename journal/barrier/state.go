package barrier

import (
	"math"
	"slices"
)

// A state is what lies behind one report: a point, and the optimality
// conditions linearised there.
type state struct {
	x      []pair
	y      []float64 // the outputs and flows that have ranges
	nu     []float64 // their limits' net prices, before any clipping
	limits [][2]limit
	offers []offer
	system system
	report *Report
}

// A limit has an estimate s of its slack and a multiplier z, both positive.
// After a move dy its multiplier is z0 + mu z1 + sign penalty dy.
type limit struct{ s, z, penalty, z0, z1 float64 }

// An offer moves its generator by give (dlambda - q0 - mu q1).
type offer struct{ give, q0, q1 float64 }

func (m *model) newState() *state {
	n := len(m.ranges)
	return &state{x: make([]pair, len(m.buses)), y: make([]float64, n), nu: make([]float64, n), limits: make([][2]limit, n)}
}

func (m *model) cold() *state {
	s := m.newState()
	for i, r := range m.ranges {
		half := (r.highMW - r.lowMW) / 2
		s.y[i], s.limits[i] = r.lowMW+half, [2]limit{{s: half, z: coldMu / half}, {s: half, z: coldMu / half}}
	}
	m.setFlows(s.y, s.x)
	return s
}

// warm moves each limit of a saved solution back onto s z = warmMu.
func (m *model) warm(saved *memory) *state {
	s := m.newState()
	for i, id := range m.buses {
		s.x[i] = saved.x[id]
	}
	for i, g := range m.gens {
		s.y[i] = min(max(saved.outputMW[g.ID], g.MinMW), g.MaxMW)
		s.nu[i] = s.x[g.node].price - 2*g.C2*s.y[i] - g.C1
	}
	for _, b := range m.branches {
		if b.limit >= 0 {
			s.nu[b.limit] = saved.shadow[b.id]
		}
	}
	m.setFlows(s.y, s.x)
	for i := range m.ranges {
		for side, gap := range m.ranges[i].gaps(s.y[i]) {
			t := max(gap, 0) - max(sign[side]*s.nu[i], 0)/warmPenalty
			slack := (math.Abs(t) + math.Sqrt(t*t+4*warmMu/warmPenalty)) / 2
			if t <= 0 {
				slack = warmMu / warmPenalty / slack
			}
			s.limits[i][side] = limit{s: slack, z: warmMu / slack}
		}
	}
	return s
}

// linearise builds a state's Newton system, and reduces it to the boundary.
func (m *model) linearise(s *state) {
	n := len(m.ranges)
	nu0, nu1, weight := make([]float64, n), make([]float64, n), make([]float64, n)
	for i := range m.ranges {
		for side, gap := range m.ranges[i].gaps(s.y[i]) {
			l := &s.limits[i][side]
			l.penalty = min(l.z/l.s, m.ranges[i].ceiling)
			l.z0, l.z1 = l.z-l.penalty*gap, l.penalty/l.z
			nu0[i], nu1[i], weight[i] = nu0[i]+sign[side]*l.z0, nu1[i]+sign[side]*l.z1, weight[i]+l.penalty
		}
	}
	s.system, s.offers = m.system(), make([]offer, len(m.gens))
	k, rhs := s.system.k, s.system.rhs
	for i, r := range m.residuals(s.x, s.y, nu0) {
		rhs[i].a, rhs[i].c = r.angle, r.price
	}
	for _, b := range m.branches {
		link, from, to := block{0, b.b, b.b, 0}, m.start[b.from], m.start[b.to]
		if b.limit >= 0 {
			link.a = weight[b.limit] * b.b * b.b
			rhs[b.from].b += b.b * nu1[b.limit]
			rhs[b.to].b -= b.b * nu1[b.limit]
		}
		k[from], k[to], k[b.slot] = k[from].plus(link), k[to].plus(link), k[b.slot].minus(link)
	}
	for i, g := range m.gens {
		o := offer{1 / (2*g.C2 + weight[i] + proximal), 2*g.C2*s.y[i] + g.C1 - s.x[g.node].price + nu0[i], nu1[i]}
		k[m.start[g.node]].d -= o.give
		rhs[g.node].c += o.give * o.q0
		rhs[g.node].d += o.give * o.q1
		s.offers[i] = o
	}
	s.system.reduce(make([]block, len(k)))
}

// publish linearises a state, and completes its report.
func (m *model) publish(s *state, r *Report) *Report {
	m.linearise(s)
	r.S, r.Limits = slices.Clone(s.system.k[m.start[m.count]:]), 2*len(m.ranges)
	for i := m.count; i < len(s.x); i++ {
		rhs := s.system.rhs[i]
		r.Base, r.BaseMW, r.PerMu = append(r.Base, s.x[i].angle, s.x[i].price), append(r.BaseMW, rhs.a, rhs.c), append(r.PerMu, rhs.b, rhs.d)
	}
	s.report = r
	return r
}

// advance takes a state's share of a Newton step. In place of a step length,
// each limit is clipped by itself. It also returns the multipliers unclipped.
func (m *model) advance(from *state, slice *Slice) (*state, [][2]float64) {
	s, step, mu := m.newState(), make([]pair, len(from.x)), slice.Mu
	for i := range slice.Prices {
		s.x[m.count+i] = pair{slice.Angles[i], slice.Prices[i]}
		step[m.count+i] = s.x[m.count+i].minus(from.x[m.count+i])
	}
	from.system.extend(step, mu)
	for i := range m.count {
		s.x[i] = from.x[i].plus(step[i])
	}
	dy, z := make([]float64, len(s.y)), make([][2]float64, len(s.y))
	for i, o := range from.offers {
		dy[i] = o.give * (step[m.gens[i].node].price - o.q0 - mu*o.q1)
		s.y[i] = from.y[i] + dy[i]
	}
	for _, b := range m.branches {
		if b.limit >= 0 {
			dy[b.limit] = b.b * (step[b.from].angle - step[b.to].angle)
		}
	}
	m.setFlows(s.y, s.x)
	for i := range m.ranges {
		for side, gap := range m.ranges[i].gaps(s.y[i]) {
			l := from.limits[i][side]
			z[i][side] = l.z0 + mu*l.z1 + l.penalty*sign[side]*dy[i]
			s.limits[i][side] = limit{s: max(gap, keptShare*l.s), z: max(z[i][side], keptShare*l.z)}
		}
		s.nu[i] = z[i][0] - z[i][1]
	}
	return s, z
}
