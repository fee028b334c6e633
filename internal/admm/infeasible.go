package admm

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/sparse"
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
	// Weights are ascending by Row. There are none if an island is the cause.
	Weights []Weight
}

// A Weight is the multiplier of one of a market's limits. Row counts the
// islands, then the ties in service, then each region's lines.
type Weight struct {
	Row        int
	Multiplier float64
}

// Error returns the cause.
func (f *Infeasible) Error() string { return f.Cause }

// Code implements wire.Value.
func (f *Infeasible) Code(c *wire.Coder) {
	c.String(&f.Cause, maxCauseBytes)
	c.Float(&f.MissMW)
	wire.Each(c, &f.Weights, maxWorkingSet, func(c *wire.Coder, w *Weight) {
		wire.Uint(c, &w.Row)
		c.Float(&w.Multiplier)
	})
}

// CheckInfeasible reports whether a proof, which may be hostile, holds for the
// inputs, and states its cause truly.
func (s *Solver) CheckInfeasible(in []Input, proof *Infeasible) bool {
	m, err := s.market(in)
	if err != nil || proof == nil || !m.probed() {
		return false
	}
	var found finding
	if len(proof.Weights) == 0 {
		found = m.unbalancedIsland()
	} else if m.factorise() == nil {
		found = m.overloadedLines(proof.Weights, 10*echoError)
	}
	return found.missMW > provenMissMW/2 && within(provenMissMW/2+1e-6*found.missMW, found.missMW-proof.MissMW) &&
		proof.Cause == found.cause(proof.MissMW)
}

// A finding is a miss, and the words around it.
type finding struct {
	missMW  float64
	spareMW float64 // the real miss is about this much larger
	words   string
}

func (f finding) cause(missMW float64) string {
	decimals := min(max(0, 2-int(math.Floor(math.Log10(missMW)))), 6)
	return "no feasible dispatch: " + f.words + " " + strconv.FormatFloat(missMW, 'f', max(decimals, 2), 64) + " MW"
}

// infeasible looks for a proof, trying the multipliers of the last update.
func (m *market) infeasible(last map[rowKey]float64) *Infeasible {
	if !m.probed() {
		return nil
	}
	if f := m.unbalancedIsland(); f.missMW > provenMissMW {
		return &Infeasible{Cause: f.cause(f.missMW), MissMW: f.missMW}
	}
	var weights []Weight
	heaviest := 0.0
	for j := range m.rows {
		if multiplier := last[m.rows[j].key]; multiplier != 0 && len(weights) < maxWorkingSet {
			weights, heaviest = append(weights, Weight{j, multiplier}), max(heaviest, math.Abs(multiplier))
		}
	}
	// The first proof may show a sliver of the real miss. One more round then
	// gives the operator a figure to act on.
	f := m.overloadedLines(weights, echoError)
	if f.missMW > provenMissMW && (f.spareMW <= f.missMW/4 || heaviest >= maxMultiplier/100) {
		return &Infeasible{f.cause(f.missMW), f.missMW, weights}
	}
	return nil
}

// probed reports whether every region that is present has reported its reach.
func (m *market) probed() bool {
	return !slices.ContainsFunc(m.in, func(in Input) bool { return in.StandIn == nil && in.Report.Reach == nil })
}

// unbalancedIsland finds the island that is furthest from being able to balance.
func (m *market) unbalancedIsland() (worst finding) {
	leastMW, mostMW := make([]float64, len(m.roots)), make([]float64, len(m.roots))
	for i, in := range m.in {
		islands := m.island[m.start[i]:]
		if in.StandIn != nil {
			for bus, mw := range in.StandIn.InjectionsMW {
				leastMW[islands[bus]] += mw
				mostMW[islands[bus]] += mw
			}
			continue
		}
		_, first := sparse.Pieces(in.Equivalent.Links, len(in.Equivalent.Buses))
		for piece, bus := range first {
			leastMW[islands[bus]] += in.Report.Reach.LeastMW[piece]
			mostMW[islands[bus]] += in.Report.Reach.MostMW[piece]
		}
	}
	for island := range m.roots {
		missMW, words := -mostMW[island], "load exceeds all the generation available by"
		if leastMW[island] > missMW {
			missMW, words = leastMW[island], "the least that generators can produce exceeds the load by"
		}
		if missMW -= m.rows[island].highMW; missMW > worst.missMW {
			if len(m.roots) > 1 {
				words = fmt.Sprintf("in the island of bus %d, %s", m.rows[island].key.root, words)
			}
			worst = finding{missMW: missMW, words: words}
		}
	}
	return worst
}

// echoError is how closely, relative to the largest multiplier, the prices that
// a region answered must match those that the weights imply.
const echoError = 1e-12

// overloadedLines weighs the rows and adds them up. Whatever the regions do,
// the weighted flows come to at least minus their reach; if that is more than
// the weighted limits, some line is overloaded.
func (m *market) overloadedLines(weights []Weight, tolerance float64) finding {
	p, last := m.newPoint(), -1
	excessPerH, sparePerH := 0.0, 0.0
	for _, w := range weights {
		if w.Row <= last || w.Row >= len(m.rows) || w.Multiplier == 0 || !within(maxMultiplier, w.Multiplier) {
			return finding{}
		}
		r := &m.rows[w.Row]
		p.multipliers[w.Row], last = w.Multiplier, w.Row
		excessPerH += w.Multiplier*r.shiftMW - max(w.Multiplier*r.lowMW, w.Multiplier*r.highMW)
	}
	m.reprice(p)
	excessPerH -= dot(p.prices, m.shiftMW)
	heaviest := largest(p.multipliers[len(m.roots):])
	tolerance *= largest(p.multipliers)
	for i, in := range m.in {
		if in.StandIn != nil {
			excessPerH -= dot(m.buses(p.prices, i), in.StandIn.InjectionsMW)
			continue
		}
		x, reach := offered(nil, m.buses(p.prices, i), m.lines(p.multipliers, i)), in.Report.Reach
		addScaled(x, -1, reach.Prices)
		if !within(tolerance, x...) {
			return finding{}
		}
		excessPerH, sparePerH = excessPerH-reach.PerH, sparePerH+reach.SparePerH
	}
	// Tiny weights on lines would magnify what the tolerance lets through.
	if heaviest < 1e-3*largest(p.multipliers) || heaviest == 0 {
		return finding{}
	}
	return finding{excessPerH / heaviest, sparePerH / heaviest, m.blame(weights, heaviest)}
}

// blame names the branches that weigh most in a proof.
func (m *market) blame(weights []Weight, heaviest float64) string {
	const named = 6
	weights = slices.DeleteFunc(slices.Clone(weights), func(w Weight) bool {
		return w.Row < len(m.roots) || math.Abs(w.Multiplier) < heaviest/20
	})
	slices.SortStableFunc(weights, func(a, b Weight) int { return cmp.Compare(math.Abs(b.Multiplier), math.Abs(a.Multiplier)) })
	var names []string
	for _, w := range weights[:min(named, len(weights))] {
		key := m.rows[w.Row].key
		if key.region == 0 {
			names = append(names, fmt.Sprintf("%d (a tie)", key.branch))
		} else {
			names = append(names, fmt.Sprintf("%d (region %d)", key.branch, key.region))
		}
	}
	list := strings.Join(names, ", ")
	if len(weights) > named {
		list += fmt.Sprintf(" and %d more", len(weights)-named)
	}
	if len(weights) == 1 {
		return "branch " + list + " would be overloaded by at least"
	}
	return "branches " + list + " would be overloaded by a total of at least"
}
