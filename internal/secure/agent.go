package secure

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/sparse"
)

// By how much a pair may be over its rating and slack when the rounds end.
const (
	// One that was in the market has had the witnesses' check, as a watched line has.
	settledMW = 1e-6
	// Any other must be held as tightly here, or a leader could choose which twin to leave out.
	missedMW = 2e-8
	// The seal works from rounded outputs, and cannot see a slack.
	signedMW = 4e-4
)

// An Agent is one region's side. Its Screen method is the region's admm.Screen.
type Agent struct {
	Tuning
	RatesMW map[int]float64 // of its own lines and ties, after an outage
	Quiet   bool            // the flows are not worth screening yet

	// These follow from the region's own network.
	inside   admm.Inside
	own      *admm.Equivalent
	lines    []branch // their terms are over the region's own boundary
	coupling [][]float64
	sheet    *Sheet
	exposed  []int

	// These follow from everyone's.
	skeleton *Skeleton
	position int
	x        columns
	branches []branch    // the lines, and then the ties that it owns
	factors  [][]float64 // by line, then by line lost; those of an older skeleton do for a trial
	reach    [][]float32

	note *Note
}

// Sheet is the same pointer while the region's network is unchanged.
func (a *Agent) Sheet() *Sheet { return a.sheet }

// Note goes with the newest report.
func (a *Agent) Note() *Note { return a.note }

func (a *Agent) study(n admm.Inside) {
	old, oldFactors := a.lines, a.factors
	a.inside, a.own, a.sheet = n, n.Equivalent(), &Sheet{}
	a.lines, a.coupling, a.exposed, a.skeleton, a.factors = nil, nil, nil, nil, nil
	for l, line := range n.Lines() {
		a.coupling = append(a.coupling, n.Along(l))
		b := branch{id: line.ID, terms: n.Terms(l), mwPerRad: line.MWPerRad, self: a.coupling[l][l]}
		if a.lines = append(a.lines, b); b.terms != nil {
			a.exposed, a.sheet.Lines = append(a.exposed, l), append(a.sheet.Lines, Line{b.id, b.mwPerRad, b.self, b.terms})
		}
	}
	for _, t := range a.own.Ties {
		a.sheet.Ties = append(a.sheet.Ties, t.ID)
	}
	if slices.EqualFunc(old, a.lines, func(a, b branch) bool { return a.id == b.id }) {
		a.factors = oldFactors
	}
}

// Survey works out the region's own factors. It must come before the first update on a new skeleton.
func (a *Agent) Survey(s *Skeleton, position int) {
	defer a.rate()
	if a.skeleton == s {
		return
	}
	a.skeleton, a.position, a.x, a.reach = s, position, make(columns, s.buses()), nil
	for _, bus := range s.ports[position] {
		a.x[bus] = s.column(bus)
	}
	a.branches = append(slices.Clone(a.lines), s.ties[position]...)
	bridge := a.bridges()
	for i := range a.branches {
		b := &a.branches[i]
		if b.region = position; !b.tie {
			b.terms = shifted(b.terms, s.start[position])
		}
		if b.measure(a.x); bridge[i] {
			b.gain = 0
		} else if b.gain == 0 {
			b.gain = 1 / (1 - b.self - a.x.through(b.terms, b))
		}
	}
	a.factors = make([][]float64, len(a.branches))
	scratch := make([]float64, s.buses())
	for l := range a.branches {
		line := &a.branches[l]
		a.factors[l], a.reach = make([]float64, len(a.branches)), append(a.reach, s.reach(a.x, line, scratch))
		for k := range a.branches {
			if lost := &a.branches[k]; k != l && line.gain != 0 {
				if len(line.terms) > 0 { // reach left its angles in scratch
					a.factors[l][k] = flowOf(lost.terms, scratch) / lost.mwPerRad
				}
				if !line.tie && !lost.tie {
					a.factors[l][k] += a.coupling[k][l]
				}
				a.factors[l][k] *= lost.gain
			}
		}
	}
}

func (a *Agent) rate() {
	for i := range a.branches {
		a.branches[i].rateMW = a.RatesMW[a.branches[i].id]
	}
}

// bridges looks at the graph of the region's own branches, with each piece of all else as one node.
func (a *Agent) bridges() []bool {
	s := a.skeleton
	var rest []sparse.Edge
	for i, e := range s.edges {
		if s.edgeOwner[i] != a.position {
			rest = append(rest, e)
		}
	}
	piece, _ := sparse.Pieces(rest, s.buses())
	node := func(id int) int {
		if at, ok := slices.BinarySearch(a.own.Buses, id); ok {
			return -1 - piece[s.start[a.position]+at]
		}
		return id
	}
	type arc struct{ to, branch int }
	arcs, count := map[int][]arc{}, 0
	join := func(from, to int) {
		arcs[from], arcs[to] = append(arcs[from], arc{to, count}), append(arcs[to], arc{from, count})
		count++
	}
	for _, l := range a.inside.Lines() {
		join(node(l.From), node(l.To))
	}
	for _, t := range s.ties[a.position] {
		join(-1-piece[t.terms[0].Bus], -1-piece[t.terms[1].Bus])
	}
	bridge, depth := make([]bool, count), map[int]int{}
	var visit func(at, by, d int) int
	visit = func(at, by, d int) (highest int) {
		depth[at], highest = d, d
		for _, e := range arcs[at] {
			if depth[e.to] == 0 {
				up := visit(e.to, e.branch, d+1)
				bridge[e.branch], highest = up > d, min(highest, up)
			} else if e.branch != by {
				highest = min(highest, depth[e.to])
			}
		}
		return highest
	}
	for at := range arcs {
		if depth[at] == 0 {
			visit(at, -1, 1)
		}
	}
	return bridge
}

// Screen looks at each line after the loss of each other line of the region.
func (a *Agent) Screen(n admm.Inside, flowsMW, boundary []float64, slice *admm.Slice) (watch []int, breachMW float64) {
	if n.Equivalent() != a.own {
		a.study(n)
	}
	a.note = &Note{}
	for _, l := range a.exposed {
		a.note.LocalMW = append(a.note.LocalMW, flowsMW[l]-flowOf(a.lines[l].terms, boundary))
	}
	if slice == nil {
		for _, l := range a.sheet.Lines {
			a.note.RatesMW = append(a.note.RatesMW, a.RatesMW[l.ID])
		}
		for _, id := range a.sheet.Ties {
			a.note.RatesMW = append(a.note.RatesMW, a.RatesMW[id])
		}
		a.rate()
	}
	if a.Quiet || a.factors == nil || slice == nil && a.NoTrial {
		return nil, 0
	}
	for l := range a.lines {
		line, overMW, leastMW := &a.branches[l], 0.0, 0.0
		if line.rateMW == 0 {
			continue
		}
		if slice != nil {
			overMW, leastMW = slice.OverMW(line.id), slice.SlackMW
		}
		w := worst{most: a.PerLine, twins: a.Twins, line: line.id, leastMW: leastMW, floorMW: a.Loading*line.rateMW + overMW}
		if len(line.terms) == 0 { // no outage elsewhere moves it
			w.note(&branch{}, 0, flowsMW[l])
		}
		for k, factor := range a.factors[l][:len(a.lines)] {
			if mw := flowsMW[l] + factor*flowsMW[k]; math.Abs(mw) > w.floorMW && math.Abs(factor) > noFactor {
				w.note(&a.branches[k], factor, mw)
			}
		}
		for _, c := range w.list {
			p := Pair{Line: line.id, Outage: c.outage.id, Reverse: c.flowMW < 0, Self: c.outage.self, RateMW: line.rateMW,
				BreachMW: c.needMW - line.rateMW - overMW}
			if k, ok := slices.BinarySearchFunc(a.lines, p.Outage, func(b branch, id int) int { return b.id - id }); ok {
				p.Coupling = a.coupling[k][l]
			}
			a.note.Pairs, watch = append(a.note.Pairs, p), append(watch, p.Line, p.Outage)
			breachMW = max(breachMW, p.BreachMW)
		}
	}
	return watch, breachMW
}

// noFactor is rounding.
const noFactor = 1e-10
