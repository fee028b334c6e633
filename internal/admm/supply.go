package admm

import (
	"math"

	"tieline.dev/tieline/internal/grid"
)

// How generators choose their slopes, which are in MW per $/MWh.
var (
	neutralSweep = 10.0   // $/MWh over which a neutral line sweeps a generator's range
	neutralMW    = 1000.0 // larger ranges count as this much
	flattest     = 1e-7
	steepest     = 1e6
	slopeStep    = 10.0 // a slope changes by at most this factor a round
	calmAfter    = 100  // steps; then that factor shrinks towards 1, which leaves plain ADMM
	warmSpread   = 10.0 // a new interval pulls slopes to within this factor of neutral
	coldEps      = 1e3
	warmEps      = 30.0
	epsStep      = 10.0 // Eps falls by at most this factor a round
	leastEps     = 1e-20
)

// A unit is a generator in service.
type unit struct {
	grid.Gen
	bus     int     // its position in the region
	rise    float64 // of its offer curve, in $/MWh per MW
	neutral float64 // the slope for when nothing is known
}

// A supply is the straight line by which a generator stands in for its offer
// curve: it passes through the point (mw, price) of that curve.
type supply struct {
	mw, price, slope float64
}

func newUnit(g grid.Gen, bus int) unit {
	return unit{g, bus, 2 * g.C2, 1 / (2*g.C2 + neutralSweep/spanMW(g))}
}

func spanMW(g grid.Gen) float64 { return min(max(g.MaxMW-g.MinMW, 1e-9), neutralMW) }

func (u *unit) movable() bool            { return u.MaxMW > u.MinMW }
func (u *unit) marginal(mw float64) bool { return mw > u.MinMW && mw < u.MaxMW }
func (u *unit) clip(mw float64) float64  { return min(max(mw, u.MinMW), u.MaxMW) }
func (u *unit) offer(mw float64) float64 { return u.C1 + u.rise*mw }

// scheduled is the output that a supply line gives at a price.
func (s supply) scheduled(price float64) float64 { return s.mw + s.slope*(price-s.price) }

// cold starts in the middle of the generator's range.
func (u *unit) cold() supply {
	if !u.movable() {
		return supply{mw: u.MinMW}
	}
	half := spanMW(u.Gen) / 2
	mw := u.clip(min(max(0, u.MinMW+half), u.MaxMW-half))
	return supply{mw, u.offer(mw), u.neutral}
}

// warm starts from where the last saved interval ended.
func (u *unit) warm(last supply) supply {
	if !u.movable() || last.slope == 0 {
		return u.cold()
	}
	slope := min(max(last.slope, u.neutral/warmSpread), u.neutral*warmSpread, 1/(u.rise+1/steepest))
	return supply{u.clip(last.mw), last.price, slope}
}

// A pace is what all of a region's generators share in one step.
type pace struct {
	eps      float64
	factor   float64 // by which a slope may change
	dearness float64 // how many times ordinaryPrice the region's prices are, at least 1
}

func newPace(eps float64, steps int, prices []float64) pace {
	calm := min(1, float64(calmAfter)/float64(steps))
	return pace{eps, math.Pow(slopeStep, calm*calm), dearness(prices)}
}

func dearness(prices []float64) float64 { return max(1, largest(prices)/ordinaryPrice) }

// step is the whole local problem: it slides a movable generator from its
// supply line back onto its offer curve. It is written in differences, because
// subtracting the scheduled output would lose every digit on a flat line.
func (u *unit) step(s supply, price float64, p pace) supply {
	aim := price
	if u.marginal(s.mw) { // over-relax, so as to land exactly on the scheduled output
		aim += s.slope * u.rise * (price - s.price)
	}
	next := supply{mw: u.clip(s.mw + s.slope*(aim-u.offer(s.mw))/(1+s.slope*u.rise))}
	var want float64
	if u.marginal(next.mw) {
		next.price = u.offer(next.mw)
		room := min(next.mw-u.MinMW, u.MaxMW-next.mw)
		want = max(1/(u.rise+p.eps/(room*room+1e-30)), u.neutral)
	} else {
		next.price = aim + (s.mw-next.mw)/s.slope
		margin := next.price - u.offer(next.mw)
		want = min(p.eps/(margin*margin+1e-30), u.neutral)
	}
	// Both bounds fall as prices rise. Otherwise a steep line would magnify
	// their rounding, and flat ones would go on supplying what is not there.
	want = min(max(want, s.slope/p.factor), s.slope*p.factor)
	next.slope = min(max(want, flattest/p.dearness), 1/(u.rise+min(p.dearness, steepest)/steepest))
	return next
}

// A triangle accumulates a sum of v v' as a triangular factor, by rotations.
// Row i is nil or starts at column i.
type triangle [][]float64

// add adds v v', and takes v for itself.
func (t triangle) add(v []float64) {
	for i, row := range t {
		if v[i] == 0 {
			continue
		}
		if row == nil {
			t[i] = v[i:]
			return
		}
		length := math.Hypot(row[0], v[i])
		cos, sin, rest := row[0]/length, v[i]/length, v[i:]
		for j, a := range row {
			row[j], rest[j] = cos*a+sin*rest[j], cos*rest[j]-sin*a
		}
	}
}
