package admm

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/wire"
)

// Infeasible is a proof, from the regions' own reports, that an interval has
// no feasible dispatch.
//
// When an interval is infeasible, prices run away, and regions add their Reach
// to their reports. That shows at once if an island has too much or too little
// generation. For lines, the runaway multipliers are the proof (Farkas's
// lemma): weigh each limit by its multiplier and add them up, and the one limit
// that results is broken even if every region does its very best.
type Infeasible struct {
	Cause  string
	MissMW float64 // exact for an island; for lines, a lower bound on their total overload
	// Regions are those that add most to the miss, the worst first. Cause names them.
	Regions []int
	// Weights has none if an island is the cause.
	Weights []Weight
}

// A Weight is the multiplier of one of a market's limits: a line (Region and
// Branch), a tie (Branch alone), the balance of an island (its first Bus), or another
// kind of sum (its Case, and its group as Branch). A limit that gives way proves nothing,
// and has no weight.
type Weight struct {
	Kind                SumKind
	Case                int
	Region, Branch, Bus int
	Multiplier          float64
}

func (w Weight) key() rowKey { return rowKey{w.Kind, w.Region, w.Branch, w.Bus, w.Case} }

// Error returns the cause.
func (f *Infeasible) Error() string { return f.Cause }

// Code implements wire.Value.
func (f *Infeasible) Code(c *wire.Coder) {
	c.String(&f.Cause, maxCauseBytes)
	c.Float(&f.MissMW)
	wire.Each(c, &f.Regions, namedRegions, wire.Uint[int])
	wire.Each(c, &f.Weights, maxWorkingSet, func(c *wire.Coder, w *Weight) {
		wire.Uint(c, &w.Kind)
		wire.Int(c, &w.Case)
		wire.Uint(c, &w.Region)
		wire.Uint(c, &w.Branch)
		wire.Uint(c, &w.Bus)
		c.Float(&w.Multiplier)
	})
}

// CheckInfeasible reports whether a proof, which may be hostile, holds for the
// inputs, and states its cause truly.
func (s *Solver) CheckInfeasible(in []Input, proof *Infeasible) bool {
	m, err := s.market(in)
	if err != nil || proof == nil || s.addWeighedPairs(m, proof.Weights) != nil {
		return false
	}
	return m.find(proof.Weights, 10*echoError).supports(proof)
}

// supports reports whether what a proof's weights show is what the proof says that they do.
func (f finding) supports(proof *Infeasible) bool {
	return f.missMW > provenMissMW/2 && within(provenMissMW/2+1e-6*f.missMW, f.missMW-proof.MissMW) &&
		f.mayName(proof.Regions) && proof.Cause == f.cause(proof.MissMW, proof.Regions)
}

// find is farkas for any market. One whose regions have disclosed their data has no reach in its
// reports, so their copies give that.
func (m *market) find(weights []Weight, tolerance float64) finding {
	if m.disclosed() {
		m = m.probe(weights)
	}
	if m == nil {
		return finding{}
	}
	return m.farkas(weights, tolerance)
}

// farkas returns what some weights prove: with none, that an island cannot balance.
func (m *market) farkas(weights []Weight, tolerance float64) finding {
	switch {
	case !m.probed():
	case len(weights) == 0:
		return m.unbalancedIsland()
	case m.factorise() == nil:
		return m.overloadedLines(weights, tolerance)
	}
	return finding{}
}

// infeasible looks for a proof, trying the multipliers of the last update.
func (m *market) infeasible(last map[rowKey]float64) *Infeasible {
	if !m.probed() {
		return nil
	}
	if f := m.unbalancedIsland(); f.missMW > provenMissMW {
		return f.proof(nil)
	}
	weights, heaviest := m.weightsOf(last)
	// The first proof may show a sliver of the real miss. One more round then
	// gives the operator a figure to act on.
	f := m.overloadedLines(weights, echoError)
	if f.missMW > provenMissMW && (f.spareMW <= f.missMW/4 || heaviest >= maxMultiplier/100) {
		return f.proof(weights)
	}
	return nil
}

// weightsOf returns those multipliers that are of hard limits, and the size of the largest.
func (m *market) weightsOf(multipliers map[rowKey]float64) (weights []Weight, heaviest float64) {
	for j := range m.rows {
		key := m.rows[j].key
		if multiplier := multipliers[key]; multiplier != 0 && m.hard(j) && len(weights) < maxWorkingSet {
			weights = append(weights, Weight{key.kind, key.sumCase, key.region, key.branch, key.root, multiplier})
			heaviest = max(heaviest, math.Abs(multiplier))
		}
	}
	return weights, heaviest
}

// hard reports whether no price lets row j give way.
func (m *market) hard(j int) bool {
	if sum := m.rows[j].sum; sum != nil {
		return sum.Cap == 0
	}
	return j < len(m.roots) || m.LinePriceCap == 0
}

// probed reports whether every region that is present has reported its reach.
func (m *market) probed() bool {
	return !m.anyReport(func(r *Report) bool { return r.Reach == nil })
}

// exports calls do with what each piece of each region can export to its island. Every
// report must have its Exports.
func (m *market) exports(do func(in *Input, island int, s Span)) {
	for i := range m.in {
		in := &m.in[i]
		var spans []Span
		if in.StandIn != nil {
			spans = in.equivalent().exchanges(m.heldMW(i))
		} else {
			spans = in.Report.Exports
		}
		_, first := in.equivalent().pieces()
		for piece, bus := range first {
			do(in, m.island[m.start[i]+bus], spans[piece])
		}
	}
}

// unbalancedIsland finds the island that is furthest from being able to balance.
func (m *market) unbalancedIsland() (worst finding) {
	surplusMW, shortMW := make([]float64, len(m.roots)), make([]float64, len(m.roots))
	m.exports(func(_ *Input, island int, s Span) {
		surplusMW[island] += s.LeastMW
		shortMW[island] -= s.MostMW
	})
	at := -1
	for island := range m.roots {
		if missMW := max(surplusMW[island], shortMW[island]) - m.rows[island].highMW; missMW > worst.missMW {
			at, worst.missMW = island, missMW
		}
	}
	if at < 0 {
		return worst
	}
	surplus := surplusMW[at] > shortMW[at]
	worst.words, worst.needMW = "load exceeds all the generation available by", map[int]float64{}
	if surplus {
		worst.words = "the least that generators can produce exceeds the load by"
	}
	if len(m.roots) > 1 {
		worst.words = fmt.Sprintf("in the island of bus %d, %s", m.rows[at].key.root, worst.words)
	}
	// As a proof by weights, this has a price of 1 throughout the island, or of -1.
	p, price := m.newPoint(), 1.0
	if surplus {
		price = -1
	}
	for bus, island := range m.island {
		if island == at {
			p.prices[bus] = price
		}
	}
	held, heldMW := map[int]float64{}, 0.0
	m.exports(func(in *Input, island int, s Span) {
		if needMW := -max(price*s.LeastMW, price*s.MostMW); island == at {
			worst.needMW[in.Region] += needMW
			if in.StandIn != nil && needMW > 0 {
				held[in.Region] += needMW
				heldMW += needMW
			}
		}
	})
	// If the island could balance but for the held exchanges, they are the cause. A neighbour
	// that has opened its ties to a region in a blackout has only told the truth.
	if heldMW > worst.missMW {
		worst.needMW = held
		return worst
	}
	m.measureFromSaved(&worst, p, 1)
	return worst
}

// echoError is how closely, relative to the largest multiplier, the prices that
// a region answered must match those that the weights imply.
const echoError = 1e-12

// overloadedLines weighs the rows and adds them up. Whatever the regions do,
// the weighted flows come to at least minus their reach; if that is more than
// the weighted limits, some line is overloaded.
func (m *market) overloadedLines(weights []Weight, tolerance float64) finding {
	p := m.weigh(weights)
	if p == nil {
		return finding{}
	}
	// Tiny weights on lines would magnify what the tolerance lets through.
	heaviest := largest(p.multipliers[len(m.roots):])
	if heaviest < 1e-3*largest(p.multipliers) || heaviest == 0 {
		return finding{}
	}
	allowedPerH := func(first, end int) (sum float64) {
		for j := first; j < end; j++ {
			if r, weight := &m.rows[j], p.multipliers[j]; weight != 0 {
				sum += max(weight*r.lowMW, weight*r.highMW) - weight*r.shiftMW
			}
		}
		return sum
	}
	f := finding{words: m.blame(weights, heaviest), needMW: map[int]float64{},
		missMW: -(allowedPerH(0, m.firstLine[0]) + dot(p.prices, m.shiftMW)) / heaviest}
	for j := m.firstSum(); j < len(m.rows); j++ { // a sum's limit counts for the region that gave it
		f.needMW[m.in[m.rows[j].input].Region] -= allowedPerH(j, j+1) / heaviest
	}
	net := m.net(p.multipliers)
	for i, in := range m.in {
		perH := allowedPerH(m.firstLine[i], m.firstLine[i+1])
		if in.StandIn != nil {
			perH += dot(m.buses(p.prices, i), m.heldMW(i))
		} else {
			x, reach := offered(nil, m.buses(p.prices, i), m.lines(net, i)), in.Report.Reach
			if addScaled(x, -1, reach.Prices); !within(tolerance*largest(p.multipliers), x...) {
				return finding{}
			}
			perH, f.spareMW = perH+reach.PerH, f.spareMW+reach.SparePerH/heaviest
		}
		f.needMW[in.Region] -= perH / heaviest
		f.missMW += f.needMW[in.Region]
	}
	m.measureFromSaved(&f, p, heaviest)
	return f
}

// weigh returns the point whose multipliers are the weights, with the prices
// that they imply. It is nil unless each weight is sane, and has a hard row of its own.
func (m *market) weigh(weights []Weight) *point {
	p, byKey := m.newPoint(), map[rowKey]float64{}
	for _, w := range weights {
		byKey[w.key()] = w.Multiplier
	}
	used := 0
	for j := range m.rows {
		if p.multipliers[j] = byKey[m.rows[j].key]; p.multipliers[j] != 0 && m.hard(j) {
			used++
		}
	}
	if used != len(weights) || !within(maxMultiplier, p.multipliers...) {
		return nil
	}
	m.reprice(p)
	return p
}
