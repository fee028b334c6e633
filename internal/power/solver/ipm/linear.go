package ipm

import "slices"

// A Linear says how a solved problem's angles and prices answer small pushes, if each of some levers keeps to a straight line:
//
//	change of value = push.Value + slope × (change of signal − push.Signal)
//
// Every other response keeps its value. These are Newton's equations with other weights, so they take the problem's own factor,
// and cost what one iteration does however many limits bind. A problem has one Linear at a time.
type Linear struct {
	change Problem // its nodes hold changes, and have no loads
	levers []lever
}

// A Change is that of a response's value, and of its signal times its side. For an offer those are MW and $/MWh, and for a limit the reverse.
type Change struct{ Value, Signal float64 }

type lever struct {
	kind        int
	terms       []term
	side, slope float64
	signal      int // or -1, if it is only watched
}

// Linearise begins with no levers. The problem must have reached its optimum.
func (p *Problem) Linearise() *Linear {
	l := &Linear{change: Problem{parent: p.parent, lines: p.lines, losses: p.losses, nodes: slices.Clone(p.nodes), signals: slices.Clone(p.signals), factor: p.factor}}
	for i := range l.change.nodes {
		l.change.nodes[i].value, l.change.nodes[i].load = pair{}, pair{}
	}
	return l
}

// Add makes a response a lever, and returns its number.
func (l *Linear) Add(at Response) int {
	s := &l.change.signals[at.signal]
	l.levers = append(l.levers, lever{kind: s.kind, terms: s.terms, side: s.responses[at.position].side, signal: at.signal})
	return len(l.levers) - 1
}

// Watch is Add for a limit that the problem lacks. Its signal is a flow less an overload, which may be nil. It can have no slope.
func (l *Linear) Watch(flow Flow, o *Overload) int {
	terms := l.change.termsOf(flow)
	if o != nil {
		terms = append(terms, term{int32(o.node), exactly(-1)})
	}
	l.levers = append(l.levers, lever{kind: angle, terms: terms, side: 1, signal: -1})
	return len(l.levers) - 1
}

// Levers counts them.
func (l *Linear) Levers() int { return len(l.levers) }

// SetSlope takes effect with the next Factorise. In each island, some offer must have a slope. So must a limit of each overload.
func (l *Linear) SetSlope(lever int, slope float64) { l.levers[lever].slope = slope }

// Factorise must come before Solve.
func (l *Linear) Factorise() {
	p := &l.change
	p.weights = make([]wide, len(p.signals))
	for _, v := range l.levers {
		if v.slope != 0 {
			p.weights[v.signal] = p.weights[v.signal].Plus(exactly(v.slope))
		}
	}
	p.factor.factorise(p)
	p.workNs += p.factor.workNs
}

// Solve returns each lever's change, given each one's push.
func (l *Linear) Solve(pushes []Change) []Change {
	p := &l.change
	for i := range p.nodes {
		p.nodes[i].value = pair{}
	}
	values, steps := make([]wide, len(l.levers)), make([]pair, len(p.nodes))
	for range linearPasses {
		lacks := p.lacks()
		for k, v := range l.levers {
			if v.slope == 0 && pushes[k].Value == 0 {
				continue
			}
			signal := addProduct(exactly(-pushes[k].Signal), exactly(v.side), p.sum(v.kind, v.terms))
			values[k] = addProduct(exactly(pushes[k].Value), exactly(v.slope), signal)
			total := product(values[k], exactly(v.side*v.sign()))
			for _, t := range v.terms {
				lacks[t.node][v.kind] = addProduct(lacks[t.node][v.kind], t.times, total)
			}
		}
		p.factor.solve(lacks, nil, steps)
		for i := range p.nodes {
			n := &p.nodes[i]
			n.value = pair{n.value[angle].Plus(steps[i][angle]), n.value[price].Plus(steps[i][price])}
		}
	}
	p.workNs += l.SolveNs()
	changes := make([]Change, len(l.levers))
	for k, v := range l.levers {
		// A steep slope would magnify the rounding of the whole signal, so the value takes only the last step.
		for i := 0; v.slope != 0 && i < len(v.terms); i++ {
			t := v.terms[i]
			values[k] = addProduct(values[k], product(t.times, exactly(v.side*v.slope)), steps[t.node][v.kind])
		}
		changes[k] = Change{values[k].Coarse, v.side * p.sum(v.kind, v.terms).Coarse}
	}
	return changes
}

// The later passes of a solve mend the rounding of the first.
const linearPasses = 3

// sign is that with which the lever's value enters its nodes' equations.
func (v *lever) sign() float64 {
	if v.kind == angle {
		return -1
	}
	return 1
}

// Sensitivities returns what each unit of each push adds to a weighted sum of one lever's two changes. The equations are symmetric,
// so that takes one solve.
func (l *Linear) Sensitivities(lever int, weights Change) []Change {
	pushes := make([]Change, len(l.levers))
	pushes[lever] = Change{Value: weights.Signal, Signal: -weights.Value}
	list := l.Solve(pushes)
	for k, c := range list {
		sign := l.levers[lever].sign() * l.levers[k].sign()
		list[k] = Change{Value: sign * (c.Signal - pushes[k].Signal), Signal: sign * (pushes[k].Value - c.Value)}
	}
	return list
}

// Angle returns the change of a bus's angle in the last solve.
func (l *Linear) Angle(bus int) wide { return l.change.Angle(bus) }

// FlowMW returns that of a flow.
func (l *Linear) FlowMW(flow Flow) float64 { return l.change.FlowMW(flow).Coarse }

// SolveNs is about how long a solve takes on one core.
func (l *Linear) SolveNs() int64 {
	const solvedEntryNs = 15
	entries := 0
	for j := range l.change.factor.columns {
		entries += len(l.change.factor.columns[j].rows)
	}
	return int64(linearPasses*solvedEntryNs*entries + termNs*(linearPasses*len(l.change.lines)+len(l.levers)))
}

// TakeWork is that of a Problem.
func (l *Linear) TakeWork() int64 { return l.change.TakeWork() }

// Moved calls look while the problem's angles and prices have the changes of a Linear's last solve.
func (p *Problem) Moved(l *Linear, look func()) {
	before := p.nodes
	defer func() { p.nodes = before }()
	p.nodes = slices.Clone(before)
	for i, n := range l.change.nodes {
		p.nodes[i].value = pair{before[i].value[angle].Plus(n.value[angle]), before[i].value[price].Plus(n.value[price])}
	}
	look()
}

// Signal returns a response's signal times its side: what an offer earns, or the flow that a limit bounds.
func (p *Problem) Signal(at Response) float64 {
	s := &p.signals[at.signal]
	return s.responses[at.position].side * p.sum(s.kind, s.terms).Coarse
}

// RoomMW returns how far a limit's flow is under its bound.
func (p *Problem) RoomMW(at Response) float64 {
	s := &p.signals[at.signal]
	r := s.responses[at.position]
	r.listen(p.sum(s.kind, s.terms))
	return -r.margin
}

// Idle names the part of the overload's price that its limits leave unused. Its signal is minus the overload.
func (o *Overload) Idle() Response { return o.idle }

// Price is that of each MW of the overload.
func (o *Overload) Price() float64 { return o.cap }
