// Package ipm finds the least-cost dispatch of a whole network, by a primal-dual interior-point method
// (Mehrotra's predictor and corrector). It takes some tens of sparse factorisations however many limits
// bind, so its time follows from the size of the network, and hardly from the figures in it.
//
// The unknowns are each bus's angle θ and price λ, each offer's output x, and each limit's shadow price z.
// With L the network's Laplacian, and a the flow that the angles drive through a limit, the optimum has
//
//	L θ = injections + Σ x        power balances at every bus
//	L λ + Σ z a = 0               prices follow from the shadow prices
//
// An output lies between two bounds, and is at the upper if the price is above its offer, or at the lower
// if it is below. A shadow price lies between zero and its cap, and is at the cap if the flow is over
// the limit, or at zero if it is under. So the two are one kind of thing, which is here called a response.
// Since every limit gives way at its cap, there is an optimum whenever each island can balance.
package ipm

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A Flow is the sum of what its edges carry. They need not be the network's.
type Flow []sparse.Edge

// A Response names an offer's output, or a limit's shadow price.
type Response struct{ signal, position int }

// An Overload is shared by several limits, and its price bounds the sum of their shadow prices.
type Overload struct {
	node int
	cap  float64
	idle Response // the part of the cap that the limits leave unused
}

// A Problem is a network with its offers and limits, and the point that the method has reached. Limits
// may be added between steps.
type Problem struct {
	edges   []sparse.Edge
	parent  []int // by bus: see anchor
	roots   []int
	lines   []line
	nodes   []node // the buses, and then the overloads, the budgets and the losses
	signals []signal
	losses  []*Losses
	atBus   map[int]int // the signal that is a bus's price

	leverage   float64 // see Magnify
	factor     *factor // nil once a signal has been added
	order      []int   // of the nodes' elimination
	ordered    int     // how many signals there were when that was chosen
	orderedNs  int64   // and the work of its factor
	gap        float64 // the mean product of a bound's distance and its multiplier
	unmet      float64 // the share of the first point's errors that the steps have left
	changes    []pair  // by node, in the step at hand
	weights    []wide  // by signal, the sum of its responses'
	totals     []wide  // likewise, of what they add to the equations of that step
	marks      []mark
	large      bool
	plainSteps int
	iterations int
	workNs     int64
}

// A node has two unknowns. An overload is its node's angle, and that node has no price.
type node struct {
	value pair
	load  pair   // what its equations lack when all unknowns are zero
	lines []term // those that have a term for it, with lines in place of nodes

	isBudget bool // it then has no angle
}

// A line is an edge of the network, with the difference between its ends as a sum over nodes.
type line struct {
	terms  []term
	weight float64
}

type term struct {
	node  int32
	times wide
}

// A signal is a sum of prices to which offers respond, or of angles to which shadow prices do.
type signal struct {
	kind      int // angle or price
	terms     []term
	responses []response
	value     wide // the sum of theirs, each times its side
}

// New takes a network, and each bus's injection with every offer at zero. The first bus of each island
// has an angle of zero.
func New(edges []sparse.Edge, injectionsMW []float64) *Problem {
	p := &Problem{edges: edges, nodes: make([]node, len(injectionsMW)), atBus: map[int]int{}}
	_, p.roots = sparse.Pieces(edges, len(injectionsMW))
	p.anchor()
	for i, e := range edges {
		p.lines = append(p.lines, line{p.termsOf(Flow{{From: e.From, To: e.To, Weight: 1}}), e.Weight})
		for _, t := range p.lines[i].terms {
			p.nodes[t.node].lines = append(p.nodes[t.node].lines, term{int32(i), t.times})
		}
	}
	for bus, mw := range injectionsMW {
		p.Inject(bus, mw)
	}
	return p
}

// Inject adds to a bus's injection.
func (p *Problem) Inject(bus int, mw float64) {
	for ; bus >= 0; bus = p.parent[bus] {
		p.nodes[bus].load[price] = p.nodes[bus].load[price].Plus(exactly(mw))
	}
}

// anchor gives each bus that stiff edges join to an earlier one that bus as its parent. Its node then holds only
// the difference from its parent. The flow on a closed breaker is so a small unknown times a large weight,
// and never the difference of two large unknowns. Edges are grouped by how stiff they are, the stiffest first.
func (p *Problem) anchor() {
	p.parent = slices.Repeat([]int{-1}, len(p.nodes))
	for _, least := range []float64{1e18, 1e14, 1e10, 1e6} {
		stiff := slices.DeleteFunc(slices.Clone(p.edges), func(e sparse.Edge) bool { return max(e.Weight, -e.Weight) < least })
		piece, first := sparse.Pieces(stiff, len(p.nodes))
		for bus, parent := range p.parent {
			if parent < 0 && first[piece[bus]] != bus {
				p.parent[bus] = first[piece[bus]]
			}
		}
	}
}

// termsOf restates a flow over the nodes. A parent has a lower number than its child, and the
// parents that an edge's two ends share drop out.
func (p *Problem) termsOf(flow Flow) []term {
	var all []term
	for _, e := range flow {
		for from, to := e.From, e.To; from != to; {
			if from > to {
				all, from = append(all, term{int32(from), exactly(e.Weight)}), p.parent[from]
			} else {
				all, to = append(all, term{int32(to), exactly(-e.Weight)}), p.parent[to]
			}
		}
	}
	return merged(all)
}

// merged puts some terms in order, with one for each node.
func merged(all []term) (terms []term) {
	slices.SortStableFunc(all, func(a, b term) int { return cmp.Compare(a.node, b.node) })
	for _, t := range all {
		if last := len(terms) - 1; last >= 0 && terms[last].node == t.node {
			terms[last].times = terms[last].times.Plus(t.times)
		} else {
			terms = append(terms, t)
		}
	}
	return terms
}

// busTerms sums a bus's node and its parents'.
func (p *Problem) busTerms(bus int) (terms []term) {
	for ; bus >= 0; bus = p.parent[bus] {
		terms = append(terms, term{int32(bus), exactly(1)})
	}
	return terms
}

func (p *Problem) addSignal(kind int, terms []term) int {
	p.signals, p.factor = append(p.signals, signal{kind: kind, terms: terms}), nil
	return len(p.signals) - 1
}

func (p *Problem) respond(signal int, r response) Response {
	s := &p.signals[signal]
	s.responses = append(s.responses, r)
	return Response{signal, len(s.responses) - 1}
}

// AddOffer adds an output between two different bounds. At x MW, one more costs atZero + rise x.
func (p *Problem) AddOffer(bus int, lowMW, highMW, atZero, rise float64) Response {
	signal, known := p.atBus[bus]
	if !known {
		signal = p.addSignal(price, p.busTerms(bus))
		p.atBus[bus] = signal
	}
	return p.respond(signal, response{side: 1, low: lowMW, high: highMW, threshold: atZero, rise: rise})
}

// AddTransfer is AddOffer for an output that injects so much of each MW at each of two buses.
func (p *Problem) AddTransfer(buses [2]int, perMW []float64, lowMW, highMW, atZero, rise float64) Response {
	var terms []term
	for side, bus := range buses {
		for _, t := range p.busTerms(bus) {
			terms = append(terms, term{t.node, exactly(perMW[side])})
		}
	}
	return p.respond(p.addSignal(price, merged(terms)), response{side: 1, low: lowMW, high: highMW, threshold: atZero, rise: rise})
}

// AddRating keeps a flow between two bounds, at shadow prices of up to priceCap.
func (p *Problem) AddRating(flow Flow, lowMW, highMW, priceCap float64) (lower, upper Response) {
	signal := p.addSignal(angle, p.termsOf(flow))
	lower = p.respond(signal, response{side: -1, high: priceCap, threshold: -lowMW})
	upper = p.respond(signal, response{side: 1, high: priceCap, threshold: highMW})
	return lower, upper
}

// AddLimit keeps a flow under a bound, at a shadow price of up to priceCap.
func (p *Problem) AddLimit(flow Flow, highMW sparse.Wide, priceCap float64) Response {
	return p.respond(p.addSignal(angle, p.termsOf(flow)), response{side: 1, high: priceCap, threshold: highMW.Coarse, fineThreshold: highMW.Fine})
}

// AddOverload adds one that costs priceCap for each MW.
func (p *Problem) AddOverload(priceCap float64) *Overload {
	o := &Overload{node: len(p.nodes), cap: priceCap}
	p.nodes = append(p.nodes, node{load: pair{angle: exactly(priceCap)}})
	o.idle = p.AddSharedLimit(nil, wide{}, o)
	return o
}

// AddSharedLimit keeps a flow under a bound plus an overload. The shadow price's own cap is never reached.
func (p *Problem) AddSharedLimit(flow Flow, highMW sparse.Wide, o *Overload) Response {
	terms := append(p.termsOf(flow), term{int32(o.node), exactly(-1)})
	return p.respond(p.addSignal(angle, terms), response{side: 1, high: 2*o.cap + 100, threshold: highMW.Coarse, fineThreshold: highMW.Fine})
}

func (p *Problem) sum(kind int, terms []term) (sum wide) {
	for _, t := range terms {
		sum = addProduct(sum, t.times, p.nodes[t.node].value[kind])
	}
	return sum
}

// Angle returns a bus's angle.
func (p *Problem) Angle(bus int) sparse.Wide { return p.sum(angle, p.busTerms(bus)) }

// Price returns a bus's price.
func (p *Problem) Price(bus int) sparse.Wide { return p.sum(price, p.busTerms(bus)) }

// EdgeMW returns the flow on one of the network's edges.
func (p *Problem) EdgeMW(edge int) sparse.Wide {
	return p.sum(angle, p.lines[edge].terms).Times(p.lines[edge].weight)
}

// FlowMW returns any flow.
func (p *Problem) FlowMW(flow Flow) sparse.Wide { return p.sum(angle, p.termsOf(flow)) }

// Value returns an output or a shadow price. It is exactly at a bound unless it is marginal.
func (p *Problem) Value(at Response) float64 {
	s := &p.signals[at.signal]
	r := s.responses[at.position]
	r.listen(p.sum(s.kind, s.terms))
	return r.snapped()
}

// OverloadMW returns an overload, which is exactly zero unless its cap is reached.
func (p *Problem) OverloadMW(o *Overload) float64 {
	if p.Value(o.idle) > 0 {
		return 0
	}
	return max(0, p.nodes[o.node].value[angle].Coarse)
}

// TakeWork returns about how many nanoseconds of one core the problem has taken since the last call.
// It is the same on every machine.
func (p *Problem) TakeWork() (ns int64) {
	ns, p.workNs = p.workNs, 0
	return ns
}

// Iterations counts the factorisations so far.
func (p *Problem) Iterations() int { return p.iterations }
