package admm

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A point is a candidate solution of a market, and how far it is from balance.
type point struct {
	multipliers            []float64 // by row
	prices, angles         []float64 // by bus
	finePrices, fineAngles []float64 // nil unless the network is wide
	takenMW                []float64 // by bid

	supplyMW []float64 // each bus's injection at those prices
	localMW  []float64 // by row: the part of its flow that does not follow from angles
}

func (m *market) newPoint() *point {
	buses, rows := len(m.island), len(m.rows)
	prices, angles := m.newVector(), m.newVector()
	return &point{multipliers: make([]float64, rows), prices: prices.Coarse, angles: angles.Coarse,
		finePrices: prices.Fine, fineAngles: angles.Fine, takenMW: make([]float64, m.firstBid[len(m.in)]+len(m.overloads)),
		supplyMW: make([]float64, buses), localMW: make([]float64, rows)}
}

func (p *point) widePrices() sparse.Vector {
	return sparse.Vector{Coarse: p.prices, Fine: p.finePrices}
}
func (p *point) wideAngles() sparse.Vector {
	return sparse.Vector{Coarse: p.angles, Fine: p.fineAngles}
}

// supply evaluates every region's model at the point's prices.
func (m *market) supply(p *point) {
	var x, mw []float64
	net := m.net(p.multipliers)
	for i, in := range m.in {
		if in.StandIn != nil {
			copy(m.buses(p.supplyMW, i), m.heldMW(i))
			continue
		}
		x = offered(x[:0], m.buses(p.prices, i), m.lines(net, i))
		mw = in.Report.at(x, m.taken(p.takenMW, i), mw)
		copy(m.lines(p.localMW, i), mw[copy(m.buses(p.supplyMW, i), mw):])
	}
	clear(p.localMW[:len(m.roots)])
	for bus, shiftMW := range m.shiftMW {
		p.supplyMW[bus] += shiftMW
		p.localMW[m.island[bus]] += p.supplyMW[bus]
	}
}

// flowMW is the value of row j: an island's surplus, a branch's flow, or a sum.
func (m *market) flowMW(p *point, j int) float64 {
	r := &m.rows[j]
	if r.sum != nil {
		return m.sumMW(p, r.sum)
	}
	return flowOf(r.terms, p.wideAngles().From(r.start)) + r.shiftMW + p.localMW[j]
}

// breachMW is how far row j is from where its multiplier says it should be.
// At the ceiling, a row is allowed past its bound.
func (m *market) breachMW(p *point, j int) float64 {
	r, flow, multiplier := &m.rows[j], m.flowMW(p, j), p.multipliers[j]
	if multiplier == r.ceiling && flow > r.highMW || multiplier == -r.ceiling && flow < r.lowMW {
		return 0
	}
	return breachMW(flow, r.lowMW, r.highMW, multiplier)
}

// mismatchMW returns what is left at each bus once the angles' flows are gone.
func (m *market) mismatchMW(p *point) []float64 {
	x := slices.Clone(p.supplyMW)
	plain(x).Drain(m.edges, p.wideAngles())
	return x
}

// strain is mismatchMW's twin for prices: it is zero at every bus if and only
// if they follow from the shadow prices.
func (m *market) strain(p *point) sparse.Vector {
	x := m.pull(p.multipliers)
	x.Drain(m.edges, p.widePrices())
	return x
}

// exactStrain is strain, summed with fine parts. The pulls at a bus all but cancel, and near a series capacitor
// a solve magnifies the rounding of an ordinary sum beyond the last digits that priceDrift allows.
func (m *market) exactStrain(p *point) sparse.Vector {
	x := m.addPull(sparse.NewVector(make([]float64, len(m.island)), true), p.multipliers)
	x.Drain(m.edges, p.widePrices())
	if !m.wide {
		x.Fine = nil
	}
	return x
}

// pull returns how hard the lines' multipliers pull on each bus's price.
func (m *market) pull(multipliers []float64) sparse.Vector {
	return m.addPull(m.newVector(), multipliers)
}

func (m *market) addPull(x sparse.Vector, multipliers []float64) sparse.Vector {
	for j, shadow := range m.net(multipliers) {
		if r := &m.rows[j]; shadow != 0 {
			pullOn(x.From(r.start), r.terms, shadow)
		}
	}
	return x
}

// reprice makes the point's prices follow from its multipliers. It solves for
// the correction, twice, which is iterative refinement.
func (m *market) reprice(p *point) {
	atRoots := sparse.NewVector(make([]float64, len(m.roots)), m.wide)
	for _, strain := range []func(*point) sparse.Vector{m.strain, m.exactStrain} {
		for island, root := range m.roots {
			atRoots.Set(island, sparse.Wide{Coarse: -p.multipliers[island]}.Minus(p.widePrices().At(root)))
		}
		x := strain(p)
		x.Solve(m.factor, atRoots)
		p.widePrices().Add(x)
	}
	m.pinRoots(p)
}

// nudge moves the prices by a small change of the multipliers. reprice would
// round them afresh, and a steep supply line turns that 14th digit into watts.
// Wide prices need no nudging, and must follow the multipliers to the last digit.
func (m *market) nudge(p *point, change []float64) {
	p.widePrices().Add(m.priceChanges(change))
	m.pinRoots(p)
}

// priceChanges returns how a change of the multipliers moves each bus's price.
func (m *market) priceChanges(change []float64) sparse.Vector {
	x, atRoots := m.pull(change), make([]float64, len(m.roots))
	addScaled(atRoots, -1, change[:len(m.roots)])
	x.Solve(m.factor, plain(atRoots))
	return x
}

func (m *market) pinRoots(p *point) {
	for island, root := range m.roots {
		p.widePrices().Set(root, sparse.Wide{Coarse: -p.multipliers[island]})
	}
}

// flow makes the point's supplies and angles follow from its prices.
func (m *market) flow(p *point) {
	m.supply(p)
	x := sparse.NewVector(m.mismatchMW(p), m.wide)
	x.Solve(m.factor, sparse.Vector{})
	p.wideAngles().Add(x)
}

// errorMW is what a point leaves over that no region could see for itself: the
// worst region's mismatch, plus any breach beyond the stopping rule's. It is at least
// any island's breach, so that the root of one that is settled passes checkIslands.
func (m *market) errorMW(p *point, mismatchMW []float64) float64 {
	regionMW, rowMW, islandMW := make([]float64, len(m.in)), 0.0, 0.0
	for i := range m.in {
		for bus := m.start[i]; bus < m.start[i+1]; bus++ {
			mw := math.Abs(mismatchMW[bus])
			if island := m.island[bus]; m.roots[island] == bus {
				mw = max(0, mw-m.rows[island].highMW)
			}
			regionMW[i] += mw
		}
	}
	for j := range m.rows {
		r := &m.rows[j]
		mw := breachMW(m.flowMW(p, j), r.lowMW, r.highMW, p.multipliers[j])
		if m.capped(j) {
			mw = m.breachMW(p, j)
		} else if math.Abs(p.multipliers[j]) >= min(m.ceiling, maxPublishedPrice) { // not a real price, so never the last round
			mw += 2 * settledOverloadMW
		}
		if isTie := j >= len(m.roots) && j < len(m.roots)+len(m.ties); isTie {
			mw *= breachWeight(m.flowMW(p, j), p.multipliers[j], m.LinePriceCap)
		}
		rowMW = max(rowMW, mw-settledOverloadMW)
		if j < len(m.roots) {
			islandMW = max(islandMW, mw)
		}
	}
	return min(max(largest(regionMW)+rowMW, islandMW), maxMW)
}

// update is what the regions are told of a point. It first drops the fine parts that will not
// be sent, so that the error and the overloads are those of the angles that regions get.
func (m *market) update(p *point) *Update {
	for i, stiff := range m.stiff {
		if m.wide && !stiff {
			clear(m.buses(p.fineAngles, i))
		}
	}
	signals := m.signals(p, m.mismatchMW(p))
	u := m.cut(p, signals)
	if signals.Closing {
		m.sumIslands(u)
	}
	return u
}

// cut cuts a point into slices.
func (m *market) cut(p *point, signals Signals) *Update {
	u, net, pricing := &Update{Slices: make([]Slice, len(m.in))}, m.net(p.multipliers), m.pricing(p)
	for i, e := range m.equivalents {
		u.Slices[i] = Slice{Prices: own(m.buses(p.prices, i)), Angles: own(m.buses(p.angles, i)),
			TieShadows: own(make([]float64, len(e.Ties))), LineShadows: own(m.lines(net, i)),
			TakenMW: own(m.taken(p.takenMW, i)), Curtail: m.sharesOf(i), Pricing: pricing[i], Signals: signals}
		if m.stiff[i] {
			u.Slices[i].FinePrices, u.Slices[i].FineAngles = own(m.buses(p.finePrices, i)), own(m.buses(p.fineAngles, i))
		}
	}
	for k := range m.ties {
		for _, end := range m.ties[k].ends {
			u.Slices[end.input].TieShadows[end.position] = net[len(m.roots)+k]
		}
	}
	return u
}

// own copies a list as decoding would give it: nil if empty.
func own(list []float64) []float64 { return append([]float64(nil), list...) }
