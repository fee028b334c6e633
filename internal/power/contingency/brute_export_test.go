package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// EveryFactor has the LODFs by outage and then by line, with no regard to any bound. An outage that is not screened has none.
func (v *Survey) EveryFactor() [][]float64 {
	all, lines := make([][]float64, len(v.lines)), v.inside.layout().lines
	for _, g := range v.measured() {
		for i, k := range g.outages {
			if g.lanes[i].screened {
				all[k] = make([]float64, len(v.lines))
			}
		}
		v.sweep(g, v.outerAngles(g, len(v.angles)), lines, func(at int, factors *dense.Lanes, _ float64) {
			for i, k := range g.outages {
				if all[k] != nil && math.Abs(factors[i]) > noFactor {
					all[k][lines[at]] = factors[i]
				}
			}
		}, nil)
	}
	return all
}

// ScreenEveryPair is Screen by brute force.
func (v *Survey) ScreenEveryPair(all [][]float64, f Flows) (found []Finding) {
	for l, line := range v.lines {
		if f.RatesMW[l] == 0 {
			continue
		}
		w := newWorst(f.Give, line.id, f.RatesMW[l]).after(f.Search, v.inside.equivalent.Region)
		if f.Elsewhere && line.unmoved() {
			w.note(0, 0, f.MW[l])
		}
		outages := slices.Concat(v.inside.layout().groups...) // the order decides which of a chain of near twins stand for the rest
		for _, k := range outages {
			if factors := all[k]; factors != nil && k != l {
				w.note(v.lines[k].id, factors[l], f.MW[l]+float64(factors[l]*f.MW[k]))
			}
		}
		found = append(found, w.findings(f.RatesMW[l])...)
	}
	return found
}

// Forget leaves a survey no room to keep a block.
func (v *Survey) Forget() { v.room.Store(0) }

// Kept counts a survey's blocks that are kept, and all of them.
func (v *Survey) Kept() (kept, all int) {
	for _, g := range v.groups {
		kept, all = kept+len(g.kept), all+len(g.bounds)
	}
	return kept, all
}

// Swings has that of each line's loss, and the same from a whole solve.
func (v *Survey) Swings(k int) (swing, whole float64) {
	o := v.lane(k)
	everywhere := *o.branch
	everywhere.tie = true
	return o.swing, v.swing(&everywhere, []int{k})
}

// FlowsOf returns the flows, to 30 digits, when 1 MW is sent between two nodes of a network. It is nil if that cannot be solved.
func FlowsOf(edges []sparse.Edge, nodes, from, to int) (flows []float64) {
	n := newNetwork(edges, nodes)
	if n == nil {
		return nil
	}
	angles := n.angles([]Term{{from, 1}, {to, -1}})
	for _, e := range edges {
		flows = append(flows, e.Weight*angles.Between(e.From, e.To))
	}
	return flows
}
