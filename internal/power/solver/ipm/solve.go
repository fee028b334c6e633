package ipm

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

const (
	// At the optimum no response misses by more than exact, in MW or $/MWh. If rounding keeps one
	// from that, the method ends once the gap is under leastGap.
	exact    = 1e-12
	leastGap = 1e-27
	// The margin of an offer that rises by less than gentleRise counts for more, so that its output is right to 10 mW.
	gentleRise, mostMagnified = 1e-4, 1e5
	// The equations hold once the steps have left so small a share of what they first lacked.
	leastUnmet = 1e-18

	// However short the predictor's step, the corrector aims at this share of the gap. Or it would creep through a shortage.
	mostLeft = 0.3
	// A step stops short of the nearest bound by a share between these.
	widestBerth, leastBerth = 5e-3, 1e-4
	// A step that is shorter than longStep gets up to so many more correctors.
	longStep       = 0.9
	moreCorrectors = 2
	// Close to the optimum, so many steps that fail to cut the gap give way to a plainStep.
	mostPlainSteps = 10
	manySignals    = 10_000 // see heftOf
)

// What each kind of work costs in one iteration, in nanoseconds.
const (
	responseNs = 200
	termNs     = 40
	entryNs    = 100 // of the factor
	productNs  = 6   // of two blocks
	orderingNs = 4   // for each step of sparse.Factor.Work
	addendNs   = 7   // of a signal's matrix
)

// ErrRounding says that the figures are beyond the method's 32 digits.
var ErrRounding = errors.New("rounding has overwhelmed the interior-point method")

// Gap is the mean product of a bound's distance and its multiplier, in $/h. It falls to zero at the optimum.
func (p *Problem) Gap() float64 { return p.gap }

// Magnify says that a limit's shadow price moves prices by so many times itself. The optimum is then found that much more
// exactly, since Value drops what is left of the price of a limit that is not full.
func (p *Problem) Magnify(times float64) { p.leverage = max(p.leverage, times) }

// Step takes one iteration, unless the optimum has been reached, and reports whether it has.
func (p *Problem) Step() (done bool, err error) {
	if p.factor == nil {
		p.pack()
		p.factor, err = p.analyse()
		if err != nil {
			return false, err
		}
		p.weights, p.totals, p.changes = make([]wide, len(p.signals)), make([]wide, len(p.signals)), make([]pair, len(p.nodes))
	}
	if p.iterations == 0 {
		p.gap, p.large = p.firstGap(), len(p.signals) > manySignals
	}
	all := p.survey()
	if math.IsNaN(all.miss + p.gap) {
		return false, ErrRounding
	}
	met := p.unmet < leastUnmet
	near := met && all.miss*max(1, p.leverage) < exact
	if all.count == 0 || near && all.strictMiss < exact || met && p.gap < leastGap {
		return true, nil
	}
	p.mark()
	p.iterations++
	p.workNs += p.factor.workNs + responseNs*int64(all.count)
	p.factor.factorise(p)
	lacks := p.lacks()

	// The predictor aims straight at the optimum. How far it gets says how much the corrector may ask for.
	predicted := p.direct(lacks, func(*response) [2]float64 { return [2]float64{} })
	left := p.gapAfter(predicted) / p.gap
	target := float64(p.gap * min(max(left*left*left, 1e-6), mostLeft))
	length := p.direct(lacks, func(r *response) [2]float64 {
		return [2]float64{target - r.move*r.pulls[0]/r.heft, target + r.move*r.pulls[1]/r.heft}
	})
	length = p.lengthen(lacks, length, target)
	if (near || met && p.plainSteps > 0) && !(p.gapAfter(length) < 0.9*p.gap) {
		p.plainSteps++
		if near && p.plainSteps > mostPlainSteps { // rounding allows no more digits
			return true, nil
		}
		length = p.plainStep(lacks)
	}
	p.advance(length * (1 - min(max(left, leastBerth), widestBerth)))
	return false, nil
}

// plainStep aims at the central path with no corrector, and goes only as far as the gap falls. Among tilted
// offers a corrected step can overshoot from one bound to another, some watts from the optimum.
func (p *Problem) plainStep(lacks []pair) (length float64) {
	target := float64(mostLeft * p.gap)
	length = float64(longStep * p.direct(lacks, func(*response) [2]float64 { return [2]float64{target, target} }))
	for p.gapAfter(length/2) < p.gapAfter(length) && length > widestBerth {
		length /= 2
	}
	return length
}

// firstGap is larger than any amount times any price that the optimum is likely to have. From a smaller one the
// method creeps, and each hundredfold that is too much costs only one iteration.
func (p *Problem) firstGap() float64 {
	mostMW, dearest := 1.0, 1.0
	for _, n := range p.nodes {
		mostMW += math.Abs(n.load[price].Coarse)
	}
	for _, s := range p.signals {
		for _, r := range s.responses {
			if size := max(-r.low, r.high); s.kind == price {
				mostMW, dearest = mostMW+size, max(dearest, math.Abs(r.threshold)+float64(r.rise*size))
			} else {
				mostMW, dearest = max(mostMW, -r.threshold), max(dearest, size)
			}
		}
	}
	return 100 * mostMW * dearest
}

// heftOf is the share of the gap at which a response's products aim. In a large problem a small offer has less, or thousands of loads
// would stay undecided until late, and then cut every step short. None has more, so the gap still bounds how wild the flows are.
func (p *Problem) heftOf(s *signal, r *response) float64 {
	const leastMW, wholeMW = 0.1, 200
	if !p.large || s.kind == angle {
		return 1
	}
	return math.Sqrt(min(max(r.high-r.low, leastMW), wholeMW) / wholeMW)
}

// lengthen applies Gondzio's correctors, which pull back the products that a longer step would take furthest from
// the target. It returns the share of the corrected step that can be taken.
func (p *Problem) lengthen(lacks []pair, length, target float64) float64 {
	for try := 0; try < moreCorrectors && length < longStep; try++ {
		hoped, before := min(1, float64(1.5*length)+0.2), length
		length = p.direct(lacks, func(r *response) (targets [2]float64) {
			r.earlier = r.targets
			for b, product := range r.products(r.after(hoped)) {
				targets[b] = r.targets[b] + max(min(max(product, target/10), 10*target)-product, -10*target)
			}
			return targets
		})
		if length < before {
			return p.direct(lacks, func(r *response) [2]float64 { return r.earlier })
		}
	}
	return length
}

func (p *Problem) each(do func(*response)) {
	for i := range p.signals {
		for k := range p.signals[i].responses {
			do(&p.signals[i].responses[k])
		}
	}
}

// pack lays the responses of the signals that are new end to end, and their terms too. An iteration passes over them a dozen times.
func (p *Problem) pack() {
	inRuns(p.signals[len(p.weights):], func(_ int, run []signal) bool {
		responseCount, termCount := 0, 0
		for _, s := range run {
			responseCount, termCount = responseCount+len(s.responses), termCount+len(s.terms)
		}
		responses, terms := make([]response, 0, responseCount), make([]term, 0, termCount)
		for i := range run {
			s := &run[i]
			s.responses, s.terms = append(responses, s.responses...), append(terms, s.terms...)
			responses, terms = s.responses[len(s.responses):], s.terms[len(s.terms):]
			s.responses, s.terms = slices.Clip(s.responses), slices.Clip(s.terms)
		}
		return true
	})
}

// runLength is how many signals or lines one core takes at a time. It is fixed, so that sums have one order.
const runLength = 512

// inRuns returns what do makes of each run of a list, which begins at some index. The calls run side by side.
func inRuns[E, T any](list []E, do func(first int, run []E) T) []T {
	results := make([]T, (len(list)+runLength-1)/runLength)
	dense.InParallel(len(results), func(k int) { results[k] = do(k*runLength, list[k*runLength:min((k+1)*runLength, len(list))]) })
	return results
}

// A tally is what some responses come to.
type tally struct {
	products, count  float64 // of room and multiplier; of the responses
	miss, strictMiss float64
	started          bool
}

// meanProduct is the gap.
func (t tally) meanProduct() float64 { return t.products / max(2*t.count, 1) }

func (t *tally) add(r *response, at place) {
	products := r.products(at)
	t.products, t.count = t.products+products[0]+products[1], t.count+1
}

// tallied calls do for each signal, with its index, side by side.
func (p *Problem) tallied(do func(int, *signal, *tally)) (all tally) {
	for _, t := range inRuns(p.signals, func(first int, run []signal) (t tally) {
		for i := range run {
			do(first+i, &run[i], &t)
		}
		return t
	}) {
		all = tally{all.products + t.products, all.count + t.count, max(all.miss, t.miss), max(all.strictMiss, t.strictMiss), all.started || t.started}
	}
	return all
}

// survey measures every response, and starts those that are new.
func (p *Problem) survey() tally {
	all := p.tallied(func(i int, s *signal, t *tally) {
		signal := p.sum(s.kind, s.terms)
		p.weights[i], s.value = wide{}, wide{}
		for k := range s.responses {
			r := &s.responses[k]
			if r.place == (place{}) {
				r.heft = p.heftOf(s, r)
				r.start(signal, p.gap*r.heft)
				t.started = true
			}
			r.listen(signal)
			r.weigh()
			p.weights[i] = p.weights[i].Plus(exactly(r.weight))
			s.value = s.value.Plus(wide{Coarse: float64(r.side * r.value.Coarse), Fine: float64(r.side * r.value.Fine)})
			plain, strict := r.miss(s.kind == price)
			t.miss, t.strictMiss = max(t.miss, plain), max(t.strictMiss, strict)
			t.add(r, r.place)
		}
	})
	if all.started {
		p.unmet = 1
	}
	p.gap = all.meanProduct()
	return all
}

// lacks returns what each node's equations lack, with every response at zero.
func (p *Problem) lacks() []pair {
	carried, lacks := make([]pair, len(p.lines)), make([]pair, len(p.nodes))
	dense.InRuns(len(p.lines), termNs, func(from, to int) {
		for i := from; i < to; i++ {
			l := &p.lines[i]
			carried[i] = pair{product(p.sum(price, l.terms), exactly(-l.weight)), product(p.sum(angle, l.terms), exactly(-l.weight))}
		}
	})
	dense.InRuns(len(p.nodes), termNs, func(from, to int) {
		for i := from; i < to; i++ {
			n := &p.nodes[i]
			at := pair{negative(n.load[angle]), n.load[price]}
			for _, t := range n.lines {
				at[angle], at[price] = addProduct(at[angle], t.times, carried[t.node][angle]), addProduct(at[price], t.times, carried[t.node][price])
			}
			lacks[i] = at
		}
	})
	p.subtractLosses(lacks)
	return lacks
}

// direct solves Newton's equations for some targets, and returns the share of that step which can be taken.
func (p *Problem) direct(lacks []pair, targets func(*response) [2]float64) (length float64) {
	p.tallied(func(i int, s *signal, _ *tally) {
		total := s.value
		for k := range s.responses {
			r := &s.responses[k]
			r.aim(targets(r))
			total = addProduct(total, exactly(r.side*r.weight), exactly(r.push))
		}
		if s.kind == angle {
			total = negative(total)
		}
		p.totals[i] = total
	})
	p.factor.solve(lacks, p.totals, p.changes)
	return 1 / slices.Max(inRuns(p.signals, func(_ int, run []signal) float64 {
		excess := 1.0
		for i := range run {
			s, change := &run[i], wide{}
			for _, t := range s.terms {
				change = addProduct(change, t.times, p.changes[t.node][s.kind])
			}
			for k := range s.responses {
				excess = s.responses[k].follow(change, excess)
			}
		}
		return excess
	}))
}

func (p *Problem) gapAfter(length float64) float64 {
	return p.tallied(func(_ int, s *signal, t *tally) {
		for k := range s.responses {
			t.add(&s.responses[k], s.responses[k].after(length))
		}
	}).meanProduct()
}

func (p *Problem) advance(length float64) {
	p.unmet *= 1 - length
	p.gap = p.tallied(func(_ int, s *signal, t *tally) {
		for k := range s.responses {
			t.add(&s.responses[k], s.responses[k].after(length))
			s.responses[k].advance(length)
		}
	}).meanProduct()
	dense.InRuns(len(p.nodes), termNs/4, func(from, to int) {
		for i := from; i < to; i++ {
			n := &p.nodes[i]
			for kind := range n.value {
				n.value[kind] = addProduct(n.value[kind], exactly(length), p.changes[i][kind])
			}
		}
	})
}

// A mark is a point that the method has passed.
type mark struct {
	gap    float64
	values []pair
	places []place
}

// mark keeps the present point, if the gap has fallen tenfold since the last.
func (p *Problem) mark() {
	if len(p.marks) > 0 && p.gap > p.marks[len(p.marks)-1].gap/10 {
		return
	}
	m := mark{p.gap, make([]pair, len(p.nodes)), make([]place, 0, 2*len(p.signals))}
	for i, n := range p.nodes {
		m.values[i] = n.value
	}
	p.each(func(r *response) { m.places = append(m.places, r.place) })
	p.marks = append(p.marks, m)
}

// Rewind goes back to the last point whose gap was at least so large, or else to the first. Near the optimum the
// method has no room to take in limits that are far overloaded. Whatever was added since that point starts afresh.
func (p *Problem) Rewind(gap float64) {
	if p.gap >= gap || len(p.marks) == 0 {
		return
	}
	at := slices.IndexFunc(p.marks[1:], func(m mark) bool { return m.gap < gap })
	if at < 0 {
		at = len(p.marks) - 1
	}
	m := p.marks[at]
	p.gap, p.unmet, p.marks, p.plainSteps = m.gap, 1, p.marks[:at], 0
	for i := range p.nodes {
		p.nodes[i].value = pair{}
	}
	for i, value := range m.values {
		p.nodes[i].value = value
	}
	p.each(func(r *response) {
		r.place = place{}
		if len(m.places) > 0 {
			r.place, m.places = m.places[0], m.places[1:]
		}
	})
}
