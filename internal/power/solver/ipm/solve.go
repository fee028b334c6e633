package ipm

import (
	"errors"
	"math"
	"slices"
)

const (
	// At the optimum no response misses by more than exact, in MW or $/MWh. If rounding keeps one
	// from that, the method ends once the gap is under leastGap.
	exact    = 1e-12
	leastGap = 1e-27
	// The equations hold once the steps have left so small a share of what they first lacked.
	leastUnmet = 1e-18

	// A step stops short of the nearest bound by a share between these.
	widestBerth, leastBerth = 5e-3, 1e-4
	// A step that is shorter than longStep gets up to so many more correctors.
	longStep       = 0.9
	moreCorrectors = 2
)

// What each kind of work costs in one iteration, in nanoseconds.
const (
	responseNs = 550
	termNs     = 80
	entryNs    = 200 // of the factor
	productNs  = 7   // of two blocks
	orderingNs = 4   // for each step of sparse.Factor.Work
	addendNs   = 7   // of a signal's matrix
)

// ErrRounding says that the figures are beyond the method's 32 digits.
var ErrRounding = errors.New("rounding has overwhelmed the interior-point method")

// Gap is the mean product of a bound's distance and its multiplier, in $/h. It falls to zero at the optimum.
func (p *Problem) Gap() float64 { return p.gap }

// Step takes one iteration, unless the optimum has been reached, and reports whether it has.
func (p *Problem) Step() (done bool, err error) {
	if p.factor == nil {
		p.factor, err = p.analyse()
		if err != nil {
			return false, err
		}
	}
	if p.iterations == 0 {
		p.gap = p.firstGap()
	}
	miss, count := p.survey()
	if math.IsNaN(miss + p.gap) {
		return false, ErrRounding
	}
	if count == 0 || p.unmet < leastUnmet && (miss < exact || p.gap < leastGap) {
		return true, nil
	}
	p.mark()
	p.iterations++
	p.workNs += p.factor.workNs + responseNs*int64(count)
	p.factor.factorise(p)
	lacks := p.lacks()

	// The predictor aims straight at the optimum. How far it gets says how much the corrector may ask for.
	predicted := p.direct(lacks, func(*response) [2]float64 { return [2]float64{} })
	left := p.gapAfter(predicted) / p.gap
	target := float64(p.gap * min(max(left*left*left, 1e-6), 1))
	length := p.direct(lacks, func(r *response) [2]float64 {
		return [2]float64{target - float64(r.move*r.pulls[0]*predicted), target + float64(r.move*r.pulls[1]*predicted)}
	})
	length = p.lengthen(lacks, length, target)
	p.advance(length * (1 - min(max(left, leastBerth), widestBerth)))
	return false, nil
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

// lengthen applies Gondzio's correctors, which pull back the products that a longer step would take furthest from
// the target. It returns the share of the corrected step that can be taken.
func (p *Problem) lengthen(lacks []pair, length, target float64) float64 {
	for try := 0; try < moreCorrectors && length < longStep; try++ {
		hoped, before := min(1, float64(1.5*length)+0.2), length
		length = p.direct(lacks, func(r *response) (targets [2]float64) {
			r.earlier = r.targets
			for b, product := range r.after(hoped).products() {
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

// survey measures every response, and starts those that are new. It returns the worst miss, and their number.
func (p *Problem) survey() (miss, count float64) {
	total := 0.0
	for i := range p.signals {
		s := &p.signals[i]
		signal := p.sum(s.kind, s.terms)
		s.weight = wide{}
		for k := range s.responses {
			r := &s.responses[k]
			if r.place == (place{}) {
				r.start(signal, p.gap)
				p.unmet = 1
			}
			r.listen(signal)
			r.weigh()
			s.weight = s.weight.Plus(exactly(r.weight))
			products := r.products()
			miss, total, count = max(miss, r.miss()), total+products[0]+products[1], count+1
		}
	}
	p.gap = total / max(2*count, 1)
	return miss, count
}

// lacks returns what each node's equations lack, with every response at zero.
func (p *Problem) lacks() []pair {
	lacks := make([]pair, len(p.nodes))
	for i, n := range p.nodes {
		lacks[i] = pair{negative(n.load[angle]), n.load[price]}
	}
	for _, l := range p.lines {
		pull, flow := product(p.sum(price, l.terms), exactly(-l.weight)), product(p.sum(angle, l.terms), exactly(-l.weight))
		for _, t := range l.terms {
			at := &lacks[t.node]
			at[angle], at[price] = addProduct(at[angle], t.times, pull), addProduct(at[price], t.times, flow)
		}
	}
	return lacks
}

// direct solves Newton's equations for some targets, and returns the share of that step which can be taken.
func (p *Problem) direct(lacks []pair, targets func(*response) [2]float64) (length float64) {
	x := append(p.changes[:0], lacks...)
	for i := range p.signals {
		s, total := &p.signals[i], wide{}
		for k := range s.responses {
			r := &s.responses[k]
			r.aim(targets(r))
			total = addProduct(total, exactly(r.side), addProduct(r.value, exactly(r.weight), exactly(r.push)))
		}
		if s.kind == angle {
			total = negative(total)
		}
		for _, t := range s.terms {
			x[t.node][s.kind] = addProduct(x[t.node][s.kind], t.times, total)
		}
	}
	p.factor.solve(x)
	p.changes = x
	excess := 1.0
	for i := range p.signals {
		s, change := &p.signals[i], wide{}
		for _, t := range s.terms {
			change = addProduct(change, t.times, x[t.node][s.kind])
		}
		for k := range s.responses {
			excess = s.responses[k].follow(change, excess)
		}
	}
	return 1 / excess
}

func (p *Problem) gapAfter(length float64) float64 {
	total, count := 0.0, 0.0
	p.each(func(r *response) {
		products := r.after(length).products()
		total, count = total+products[0]+products[1], count+2
	})
	return total / count
}

func (p *Problem) advance(length float64) {
	p.gap, p.unmet = p.gapAfter(length), p.unmet*(1-length)
	p.each(func(r *response) { r.advance(length) })
	for i := range p.nodes {
		n := &p.nodes[i]
		for kind := range n.value {
			n.value[kind] = addProduct(n.value[kind], exactly(length), p.changes[i][kind])
		}
	}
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
	p.gap, p.unmet, p.marks = m.gap, 1, p.marks[:at]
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
