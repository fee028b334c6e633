package admm

import "math"

// A Verdict is what a witness makes of an update.
type Verdict int

const (
	// Follows: the update solves the reports' market.
	Follows Verdict = iota
	// Doubtful: it is not to be countersigned, but proves nothing.
	Doubtful
	// Contradicts: no honest leader, on any processor, could have issued it.
	Contradicts
)

func (v Verdict) String() string { return [...]string{"follows", "doubtful", "contradicts"}[v] }

// The check solves nothing. It puts the update into the market's equations and
// measures each residual against a tolerance: relativeError times the size of
// the terms that were summed. Two processors' sums differ by about 1e-16 of
// that size for each term, however ill-conditioned the market is, so their
// excesses (residual over tolerance) differ by far less than these steps.
const (
	relativeError = 1e-12
	issuedExcess  = 1  // an honest leader issues nothing worse
	followsExcess = 2  // a witness countersigns nothing worse
	provenExcess  = 10 // and anything worse than this is a lie
)

// Check judges whether an update, which may be hostile, follows from the
// inputs. Its verdict does not depend on what the solver has seen before.
func (s *Solver) Check(in []Input, u *Update) Verdict {
	m, err := s.market(in)
	if err != nil || !m.fits(u) { // an honest leader issues no update for such inputs
		return Contradicts
	}
	p, ok := m.read(u)
	if !ok {
		return Contradicts
	}
	m.supply(p)
	mismatchMW, sizeMW := m.mismatchMW(p), m.sizesMW(p)
	got, want := Signals{}, m.signals(p, mismatchMW)
	if len(u.Slices) > 0 {
		got = u.Slices[0].Signals
	}
	excess := max(m.faultOf(p, mismatchMW, sizeMW).excess, math.Abs(got.ErrorMW-want.ErrorMW)/m.errorToleranceMW(p, sizeMW))
	got.ErrorMW = want.ErrorMW
	switch {
	case got != want && len(u.Slices) > 0 || !(excess <= provenExcess):
		return Contradicts
	case excess > followsExcess:
		return Doubtful
	}
	s.remember(m, p)
	return Follows
}

// fits reports whether every region would accept the shape of its slice.
func (m *market) fits(u *Update) bool {
	if u == nil || len(u.Slices) != len(m.in) {
		return false
	}
	for i := range u.Slices {
		s := &u.Slices[i]
		if s.validate(m.equivalents[i], len(m.in[i].lines())) != nil || s.Signals != u.Slices[0].Signals {
			return false
		}
	}
	return true
}

// read is the inverse of update. It fails if the slices disagree on a tie,
// price an open one, exceed the ceiling, or measure angles from anywhere but the roots.
func (m *market) read(u *Update) (p *point, ok bool) {
	p, ok = m.newPoint(), true
	priced := 0
	for i, s := range u.Slices {
		copy(m.buses(p.prices, i), s.Prices)
		copy(m.buses(p.angles, i), s.Angles)
		copy(m.lines(p.multipliers, i), s.LineShadows)
		for _, shadow := range s.TieShadows {
			if shadow != 0 {
				priced++
			}
		}
	}
	for k := range m.ties {
		a, b := m.ties[k].ends[0], m.ties[k].ends[1]
		shadow := u.Slices[a.input].TieShadows[a.position]
		ok = ok && shadow == u.Slices[b.input].TieShadows[b.position]
		if p.multipliers[len(m.roots)+k] = shadow; shadow != 0 {
			priced -= 2
		}
	}
	for island, root := range m.roots {
		p.multipliers[island] = -p.prices[root]
		ok = ok && p.angles[root] == 0
	}
	return p, ok && priced == 0 && within(m.ceiling, p.multipliers...)
}

// A fault is the equation that a point misses by the most tolerances.
type fault struct {
	excess float64
	what   string
	input  int
}

func (f *fault) note(residual, tolerance float64, what string, input int) {
	excess := math.Abs(residual) / tolerance
	if math.IsNaN(excess) {
		excess = math.Inf(1)
	}
	if excess > f.excess {
		*f = fault{excess, what, input}
	}
}

// sizes holds the size of the terms behind each of a point's supplies.
type sizes struct {
	buses, rows  []float64
	total        float64
	price, angle float64 // the largest of each
}

func (m *market) sizesMW(p *point) *sizes {
	s := &sizes{buses: make([]float64, len(m.island)), rows: make([]float64, len(m.rows)),
		price: max(1, largest(p.prices, p.multipliers)), angle: largest(p.angles)}
	var size []float64
	for i, in := range m.in {
		if in.StandIn != nil {
			size = append(size[:0], in.StandIn.InjectionsMW...)
		} else {
			size = append(size[:0], in.Report.BaseMW...)
		}
		for k := range size {
			size[k] = math.Abs(size[k])
		}
		for _, v := range in.slopes() {
			length, tail := 0.0, size[len(size)-len(v):]
			for _, x := range v {
				length += math.Abs(x)
			}
			for k, x := range v {
				tail[k] += math.Abs(x) * length * s.price
			}
		}
		copy(m.lines(s.rows, i), size[copy(m.buses(s.buses, i), size):])
	}
	for bus := range s.buses {
		s.buses[bus] += math.Abs(m.shiftMW[bus])
		s.rows[m.island[bus]] += s.buses[bus]
		s.total += s.buses[bus]
	}
	return s
}

func (m *market) fault(p *point) fault { return m.faultOf(p, m.mismatchMW(p), m.sizesMW(p)) }

func (m *market) faultOf(p *point, mismatchMW []float64, size *sizes) (worst fault) {
	stiffness := own(m.stiffness)
	for j := range m.rows {
		r := &m.rows[j]
		if j < len(m.roots) {
			worst.note(m.breachMW(p, j), exactMW+relativeError*size.rows[j], "an island is out of balance", r.input)
			continue
		}
		weight := 0.0
		for _, t := range r.terms {
			weight += math.Abs(t.MWPerRad)
		}
		if p.multipliers[j] != 0 {
			for _, t := range r.terms {
				stiffness[r.start+t.Bus] += weight
			}
		}
		tolerance := 2*admitMW + relativeError*(size.total+size.rows[j]+weight*size.angle+math.Abs(r.shiftMW))
		worst.note(m.breachMW(p, j), tolerance, "a line is over its limit, or priced though under it", r.input)
	}
	strain := m.strain(p)
	for i := range m.in {
		for bus := m.start[i]; bus < m.start[i+1]; bus++ {
			if m.roots[m.island[bus]] == bus { // its equations follow from the others'
				continue
			}
			worst.note(mismatchMW[bus], exactMW+relativeError*(size.buses[bus]+m.stiffness[bus]*size.angle), "a bus is out of balance", i)
			worst.note(strain[bus], relativeError*stiffness[bus]*size.price, "a price does not follow from the shadow prices", i)
		}
	}
	return worst
}

// errorToleranceMW bounds the rounding in errorMW, a hundred times over.
func (m *market) errorToleranceMW(p *point, size *sizes) float64 {
	worst := 0.0
	for i := range m.in {
		sum := 0.0
		for bus := m.start[i]; bus < m.start[i+1]; bus++ {
			sum += size.buses[bus] + m.stiffness[bus]*size.angle
		}
		worst = max(worst, sum)
	}
	for j := len(m.roots); j < len(m.rows); j++ {
		weight := 0.0
		for _, t := range m.rows[j].terms {
			weight += math.Abs(t.MWPerRad)
		}
		worst = max(worst, size.rows[j]+weight*size.angle+math.Abs(m.rows[j].shiftMW))
	}
	return exactMW + relativeError*worst
}
