package admm

import (
	"math"

	"tieline.dev/tieline/internal/power/sparse"
)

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

// One region's report can drive prices into the billions in its corner of the grid. The
// generous relativeError of those would hide a lie of many cents everywhere else. So it
// applies only up to probePrice. A greater price is allowed just its lastDigits, which
// no float64 can do without.
const lastDigits = 2e-15

// Whatever a bid's price may be out by, a leader can use to choose among equal offers. So these
// shares of a price are only a few times what honest auctions need.
const (
	bidError   = 1e-14
	driftError = 2e-14
)

// priceError is how far rounding may move a price, in $/MWh, if the largest price in
// the pool is peak, and the largest that it is computed from is near.
func priceError(peak, near float64) float64 {
	return relativeError*min(peak, probePrice) + lastDigits*near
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
		// A region's supply is rounded at its own prices, and can be no finer than theirs.
		price := max(largest(m.buses(p.prices, i), m.lines(p.multipliers, i)), priceError(s.price, s.price)/relativeError)
		for _, v := range in.slopes() {
			length, tail := 0.0, size[len(size)-len(v):]
			for _, x := range v {
				length += math.Abs(x)
			}
			for k, x := range v {
				tail[k] += math.Abs(x) * length * price
			}
		}
		for k, mw := range m.taken(p.takenMW, i) {
			for j, x := range in.Report.Bids.at(k).Footprint {
				size[j] += math.Abs(x * mw)
			}
		}
		copy(m.lines(s.rows, i), size[copy(m.buses(s.buses, i), size):])
	}
	for bus := range s.buses {
		s.buses[bus] += math.Abs(m.shiftMW[bus])
		s.rows[m.island[bus]] += s.buses[bus]
		s.total += s.buses[bus]
	}
	for j := range m.rows {
		s.rows[j] += m.weight(&m.rows[j])*s.angle + math.Abs(m.rows[j].shiftMW)
		if sum := m.rows[j].sum; sum != nil {
			for k, part := range sum.rows {
				s.rows[j] += math.Abs(sum.Parts[k].Weight) * s.rows[part]
			}
		}
	}
	return s
}

// weight sums the sizes of a row's terms, as far as they magnify rounding.
func (m *market) weight(r *row) (mwPerRad float64) {
	if r.sum != nil { // its parts count for it
		return 0
	}
	for _, t := range r.terms {
		if m.stiff[r.input] {
			mwPerRad += roundedWeight(t.MWPerRad)
		} else {
			mwPerRad += math.Abs(t.MWPerRad)
		}
	}
	return mwPerRad
}

func (m *market) fault(p *point) fault { return m.faultOf(p, m.mismatchMW(p), m.sizesMW(p)) }

func (m *market) faultOf(p *point, mismatchMW []float64, size *sizes) (worst fault) {
	stiffness, near := own(m.stiffness), make([]float64, len(m.island)) // near: the largest price in each bus's equation
	for _, e := range m.edges {
		price := max(math.Abs(p.prices[e.From]), math.Abs(p.prices[e.To]))
		near[e.From], near[e.To] = max(near[e.From], price), max(near[e.To], price)
	}
	net := m.net(p.multipliers)
	for j := range m.rows {
		r := &m.rows[j]
		if j < len(m.roots) {
			worst.note(m.breachMW(p, j), exactMW+relativeError*size.rows[j], "an island is out of balance", r.input)
			continue
		}
		if r.sum == nil && net[j] != 0 {
			weight := m.weight(r)
			for _, t := range r.terms {
				stiffness[r.start+t.Bus] += weight
				near[r.start+t.Bus] = max(near[r.start+t.Bus], math.Abs(net[j]))
			}
		}
		tolerance := 2*admitMW + relativeError/10*(size.total+size.rows[j])
		worst.note(m.breachMW(p, j), tolerance, "a line is over its limit, or priced though under it", r.input)
	}
	strain := m.strain(p).Coarse
	m.checkOverloads(&worst, p, size.price)
	for i := range m.in {
		m.checkBids(&worst, p, net, i, size.price)
		for bus := m.start[i]; bus < m.start[i+1]; bus++ {
			if m.roots[m.island[bus]] == bus { // its equations follow from the others'
				continue
			}
			worst.note(mismatchMW[bus], exactMW+relativeError*(size.buses[bus]+m.stiffness[bus]*size.angle), "a bus is out of balance", i)
			worst.note(strain[bus], stiffness[bus]*priceError(size.price, near[bus]), "a price does not follow from the shadow prices", i)
		}
	}
	return worst
}

// checkBids sees that each of a region's bids is taken as its price asks. A leader can raise
// a price that is not unique as far as it likes. So the tolerance follows the terms of the bid's
// own price, and allows the pool's peak only its last digits.
func (m *market) checkBids(worst *fault, p *point, net []float64, i int, peak float64) {
	if m.in[i].bids().count() == 0 {
		return
	}
	x := offered(nil, m.buses(p.prices, i), m.lines(net, i))
	for k, mw := range m.taken(p.takenMW, i) {
		b, length, size := m.in[i].bids().at(k), 0.0, 0.0
		for j, f := range b.Footprint {
			length, size = length+math.Abs(f), size+math.Abs(f*x[j])
		}
		tolerance := bidError*max(size, math.Abs(b.Price), ordinaryPrice) + lastDigits*max(1, length)*peak
		worst.note(max(0, b.LowMW-mw, mw-b.HighMW), exactMW, "a bid is taken beyond its size", i)
		worst.note(b.regret(dot(b.Footprint, x), mw), tolerance, "a bid is not taken as its price asks", i)
	}
}

// priceDrift measures, in tolerances, how far the prices of a round that may be the last
// are from those that its multipliers imply. Each bus's equation may be off a little,
// and across a grid that could add up to tieRise, and let a leader choose among equal
// offers after all. Measuring it takes a solve, whose rounding depends on the grid. So a
// drift keeps a witness from countersigning, but is no proof.
func (m *market) priceDrift(p *point) float64 {
	if m.firstBid[len(m.in)] == 0 || m.blockTaken(p) || largest(p.multipliers) >= probePrice {
		return 0
	}
	if m.factorise() != nil {
		return math.Inf(1)
	}
	x := m.exactStrain(p)
	x.Solve(m.factor, sparse.Vector{})
	peak := max(1, largest(p.prices, p.multipliers))
	return largest(x.Coarse) / (driftError * peak)
}

// errorToleranceMW bounds the rounding in errorMW.
func (m *market) errorToleranceMW(size *sizes) float64 {
	worst := 0.0
	for i := range m.in {
		sum := 0.0
		for bus := m.start[i]; bus < m.start[i+1]; bus++ {
			sum += size.buses[bus] + m.stiffness[bus]*size.angle
		}
		worst = max(worst, sum)
	}
	return exactMW + relativeError*max(worst, largest(size.rows))
}
