package coordinator

import (
	"math"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/solver/ipm"
	"tieline.dev/tieline/internal/power/sparse"
)

// A stand-in states each line's flow by the boundary's angles, and an iteration of the central solve costs the square of
// each limit's terms. So a large held region enters that solve by its own buses and lines, as one that is present does.
// Its injections stay at its boundary, and each line keeps the flow that those put on it.
//
// The schedule is still checked against the stand-in's links and terms. Those slip from the network by their rounding, which a liar's
// capacitor can magnify beyond any tolerance. So the slips are measured before each of the last steps, and put into the equations.
// That costs only as much as there are terms. It converges because no stand-in is taken that slips by much: see model.Gains.
//
// A region that is present slips too. A line's terms leave out the least, and their sum goes to the largest. Those can be 1e-9 MW a radian,
// and a high shadow price makes that more than the border's check allows. So its pulls are corrected too. Its flows are checked on its own network.

// In real grids, terms fade so far only across hundreds of buses. A line of such a region gets its terms once its shadow price has reached slippingShadow.
const fadingBuses, slippingShadow = 500, 0.01

// correctedGap is the gap, in $/h, under which slips count. The method still has ample room for them there.
const correctedGap = 1

// What it takes to correct them once, in nanoseconds.
const slippedTermNs, slippedLineNs = 12, 300

// slips are what those regions' stand-ins give beyond their networks, as last measured.
type slips struct {
	regions []*regionSlip
	lines   map[int]*lineSlip // by ID
}

type regionSlip struct {
	present  bool
	network  *interior.Network
	buses    []int         // the problem's, for each of the network's
	links    []sparse.Edge // but for the faint ones, which the problem has
	lines    []*lineSlip
	mw, pull sparse.Vector // by boundary bus
	workNs   int64
}

type lineSlip struct {
	edge   sparse.Edge
	index  int // in its network
	terms  []model.Term
	known  bool // its terms are
	limits []weightedLimit
	mw     sparse.Wide
}

// A weightedLimit counts a line's flow so many times.
type weightedLimit struct {
	at     ipm.Response
	weight float64
}

func (w *whole) newSlips() slips {
	s := slips{lines: map[int]*lineSlip{}}
	for i, n := range w.networks {
		present := w.regions[i] != nil
		if n == nil || present && len(n.Buses) < fadingBuses || w.isCutting(i) { // cuts leave more room than any slip needs
			continue
		}
		boundary := len(n.Equivalent.Buses)
		r := &regionSlip{present: present, network: n, buses: w.buses[i], mw: wideZeros(boundary), pull: wideZeros(boundary), workNs: int64(slippedLineNs * len(n.Lines))}
		for _, l := range n.Equivalent.Links {
			if l.Weight != interior.FaintMWPerRad {
				r.links = append(r.links, l)
			}
		}
		s.regions = append(s.regions, r)
		if present {
			for l, line := range n.Lines {
				s.lines[line.ID] = &lineSlip{edge: n.Edges[l], index: l}
				r.lines = append(r.lines, s.lines[line.ID])
			}
			continue
		}
		for _, g := range w.in[i].StandIn.LineLimits {
			if l, _ := n.Line(g.Branch); len(g.Terms) > 0 {
				s.lines[g.Branch] = &lineSlip{edge: n.Edges[l], terms: g.Terms, known: true}
				r.lines, r.workNs = append(r.lines, s.lines[g.Branch]), r.workNs+int64(slippedTermNs*len(g.Terms))
			}
		}
	}
	return s
}

func wideZeros(n int) sparse.Vector { return sparse.NewVector(make([]float64, n), true) }

// follow notes that a limit counts a branch, which may be any.
func (s slips) follow(branch int, at ipm.Response, weight float64) {
	if l := s.lines[branch]; l != nil {
		l.limits = append(l.limits, weightedLimit{at, weight})
	}
}

func (w *whole) correctSlips() {
	if w.problem.Iterations() == 0 || w.problem.Gap() >= correctedGap {
		return
	}
	for _, r := range w.slips.regions {
		r.correct(w.problem)
		w.market.Meter.Add(r.workNs, 1)
	}
}

// correct makes the problem's equations the stand-in's, at the point that it has reached.
func (r *regionSlip) correct(p *ipm.Problem) {
	angles, prices := wideZeros(len(r.buses)), wideZeros(len(r.buses))
	for at, bus := range r.buses {
		angles.Set(at, p.Angle(bus))
		prices.Set(at, p.Price(bus))
	}
	kept := r.network.Factor().Kept
	keptAngles, keptPrices := wideZeros(len(kept)), wideZeros(len(kept))
	for k, at := range kept {
		keptAngles.Set(k, angles.At(at))
		keptPrices.Set(k, prices.At(at))
	}
	wired, stated := balanceOf(r.network.Edges, angles, prices), balanceOf(r.links, keptAngles, keptPrices)
	// Even 32 digits of angles and prices leave a closed breaker's ends out of balance. That is no slip, so it is solved away.
	wiredMW := wired.mw.Solve(r.network.Factor(), sparse.Vector{})
	restAngles := wired.mw
	for _, l := range r.lines {
		if !l.known && math.Abs(l.shadow(p).Coarse) >= slippingShadow {
			l.terms, l.known = r.network.Terms(l.index), true
			r.workNs += int64(slippedTermNs * len(l.terms))
		}
		switch {
		case !r.present:
			l.correct(p, wired, stated, restAngles)
		case l.known:
			l.addPulls(p, wired, stated)
		}
	}
	wiredPull := wired.pull.Solve(r.network.Factor(), sparse.Vector{})
	for k, at := range kept {
		mw, pull := stated.mw.At(k).Minus(wiredMW.At(k)), stated.pull.At(k).Minus(wiredPull.At(k))
		if r.present {
			mw = sparse.Wide{}
		}
		p.Correct(r.buses[at], mw.Minus(r.mw.At(k)), pull.Minus(r.pull.At(k)))
		r.mw.Set(k, mw)
		r.pull.Set(k, pull)
	}
}

func (l *lineSlip) shadow(p *ipm.Problem) (sum sparse.Wide) {
	for _, x := range l.limits {
		sum = sum.Plus(p.Reached(x.at).Times(x.weight))
	}
	return sum
}

// addPulls adds that of the line's shadow price to both balances, and returns by how much its flows in them differ.
func (l *lineSlip) addPulls(p *ipm.Problem, wired, stated *busBalance) (mw sparse.Wide) {
	shadow := l.shadow(p)
	if len(l.terms) > 0 {
		mw = stated.addLine(l.terms, shadow)
	}
	return mw.Minus(wired.addLine([]model.Term{{Bus: l.edge.From, MWPerRad: l.edge.Weight}, {Bus: l.edge.To, MWPerRad: -l.edge.Weight}}, shadow))
}

// correct moves the bounds of the line's limits, and adds the pull of their shadow prices to both balances.
func (l *lineSlip) correct(p *ipm.Problem, wired, stated *busBalance, restAngles sparse.Vector) {
	restMW := sparse.ExactProduct(l.edge.Weight, restAngles.Between(l.edge.From, l.edge.To))
	mw := l.addPulls(p, wired, stated).Minus(restMW)
	for _, x := range l.limits {
		p.Tighten(x.at, mw.Minus(l.mw).Times(x.weight))
	}
	l.mw = mw
}

// A busBalance has what a region adds to each bus's injection at some angles, and to the pull on its price.
type busBalance struct{ angles, mw, pull sparse.Vector }

func balanceOf(edges []sparse.Edge, angles, prices sparse.Vector) *busBalance {
	b := &busBalance{angles, wideZeros(len(angles.Coarse)), wideZeros(len(angles.Coarse))}
	b.mw.Drain(edges, angles)
	b.pull.Drain(edges, prices)
	return b
}

// addLine adds the pull of a line's shadow price, and returns its flow. It is model.PullOn and contingency.FlowAt
// with the method's 32 digits, since their rounding would differ at each step and keep it from settling.
func (b *busBalance) addLine(terms []model.Term, shadow sparse.Wide) (mw sparse.Wide) {
	origin := terms[contingency.LargestTerm(terms)].Bus
	from, sum := b.angles.At(origin), b.pull.At(origin)
	for _, t := range terms {
		if t.Bus != origin {
			pull := shadow.Times(t.MWPerRad)
			b.pull.Set(t.Bus, b.pull.At(t.Bus).Minus(pull))
			mw, sum = mw.Plus(b.angles.At(t.Bus).Minus(from).Times(t.MWPerRad)), sum.Plus(pull)
		}
	}
	b.pull.Set(origin, sum)
	return mw
}
