package admm

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// The optimiser knows only units, each of which offers a range of MW along one straight
// line. A generator is one unit for each piece of its offer curve. Since its price never
// falls, the pieces fill in order by themselves.
//
// A bus's shortage is a unit too: the demand that the bus must take, bid at the shortage
// price. The bus starts from nothing served, and the unit runs from all that demand
// (a negative output) up to zero. A surplus is its mirror image. Measured that way, a load
// of a hundred million MW never enters a sum, but only the little of it that is served.

// A source is what a dispatch publishes an amount for.
type source struct {
	kind kind
	id   int // the generator's or the bus's
}

func (s source) String() string {
	return fmt.Sprintf([...]string{"generator %d", "the shortage at bus %d", "the surplus at bus %d"}[s.kind], s.id)
}

type kind uint8

const (
	generator kind = iota
	shortage
	surplus
)

// A unit has the ID, limits and line of its embedded Gen, and no curve.
type unit struct {
	grid.Gen
	unitKey
	// offsetMW is added to the sum of a source's units to give what it injects: a
	// generator's output, a shortage, or minus a surplus.
	offsetMW float64
	bus      int     // its position in the region
	rise     float64 // of its offer, in $/MWh per MW
	neutral  float64 // the slope for when nothing is known
}

// A unitKey names a unit from one interval to the next.
type unitKey struct {
	source
	segment int
}

// unitsOf lists the units of a region, with those of each source together: the
// generators in service, then the shortages, then the surpluses.
func unitsOf(data *grid.Region, n *interior) (units []unit) {
	takesMW, givesMW := make([]float64, len(data.Buses)), make([]float64, len(data.Buses))
	for _, g := range data.Gens {
		if g.InService {
			bus := n.position(g.Bus)
			units = appendGenerator(units, g, bus)
			takesMW[bus], givesMW[bus] = takesMW[bus]+max(-g.MaxMW, 0), givesMW[bus]+max(g.MinMW, 0)
		}
	}
	for bus, b := range data.Buses {
		if mw := max(b.LoadMW+b.ShuntMW, 0) + takesMW[bus]; mw > 0 && data.ShortagePrice > 0 {
			line := grid.Gen{ID: b.ID, Bus: b.ID, MinMW: -mw, C1: data.ShortagePrice}
			units = append(units, newUnit(line, unitKey{source: source{shortage, b.ID}}, bus, mw, line.C1))
		}
	}
	for bus, b := range data.Buses {
		if mw := max(-b.LoadMW-b.ShuntMW, 0) + givesMW[bus]; mw > 0 && data.SurplusPrice > 0 {
			line := grid.Gen{ID: b.ID, Bus: b.ID, MaxMW: mw, C1: -data.SurplusPrice}
			units = append(units, newUnit(line, unitKey{source: source{surplus, b.ID}}, bus, -mw, line.C1))
		}
	}
	return units
}

// appendGenerator keeps each piece where it lies on the curve, so that a piece's output
// is the generator's, clipped to that piece.
func appendGenerator(units []unit, g grid.Gen, bus int) []unit {
	from := source{generator, g.ID}
	if len(g.Curve) == 0 {
		return append(units, newUnit(g, unitKey{source: from}, bus, 0, g.C1))
	}
	for i, p := range g.Curve.Pieces(g.MinMW, g.MaxMW) {
		line, offsetMW := grid.Gen{ID: g.ID, Bus: g.Bus, MinMW: p.FromMW, MaxMW: p.ToMW, C2: p.Rise / 2, C1: p.Price - p.Rise*p.FromMW}, 0.0
		if i > 0 {
			offsetMW = -p.FromMW
		}
		units = append(units, newUnit(line, unitKey{from, p.Segment}, bus, offsetMW, p.Price))
	}
	return units
}

// newUnit is also given a price that is typical of the unit's offer.
func newUnit(line grid.Gen, key unitKey, bus int, offsetMW, price float64) unit {
	u := unit{Gen: line, unitKey: key, offsetMW: offsetMW, bus: bus, rise: 2 * line.C2}
	typical := u
	typical.C1 = price
	u.neutral = 1 / (u.rise + max(neutralSweep, sweepShare*math.Abs(typical.blurred(widestBlur).C1))/spanMW(line))
	return u
}

// idleOf returns what each bus injects when all its units are at zero.
func idleOf(data *grid.Region, n *interior, units []unit) []float64 {
	x := n.withdrawals(data)
	for _, u := range units {
		x[u.bus] += u.offsetMW
	}
	return x
}

// bySource cuts a list of units into those of each source.
func bySource(units []unit) (groups [][]unit) {
	for start := 0; start < len(units); {
		end := start + 1
		for end < len(units) && units[end].source == units[start].source {
			end++
		}
		groups, start = append(groups, units[start:end]), end
	}
	return groups
}

// injectedMW returns what each source injects when the units are at these supplies.
func injectedMW(units []unit, supplies []supply) map[source]float64 {
	sums := make(map[source]float64, len(units))
	for i, u := range units {
		sums[u.source] += supplies[i].mw + u.offsetMW
	}
	return sums
}

// injectedMW returns what each source injects, as published. One that is not listed injects nothing.
func (o *Outputs) injectedMW() map[source]float64 {
	mw := make(map[source]float64, len(o.Gens))
	for _, g := range o.Gens {
		mw[source{generator, g.Gen}] = g.MW
	}
	for _, v := range o.Shortages {
		mw[source{shortage, v.Bus}] = v.MW
	}
	for _, v := range o.Surpluses {
		mw[source{surplus, v.Bus}] = -v.MW
	}
	return mw
}

// position is where on a unit's line its source injects so much. It may be outside the unit's range.
func (u *unit) position(injectedMW float64) float64 {
	if u.kind == generator {
		return injectedMW
	}
	return injectedMW - u.offsetMW
}

// start is the unit's output for a source that injected so much before. No grid could carry
// an absurd load, so such a one starts unserved.
func (u *unit) start(injectedMW float64) float64 {
	mw := u.clip(u.position(injectedMW))
	if u.kind != generator && math.Abs(mw) > ordinaryMW {
		return 0
	}
	return mw
}

// resting reports whether the unit is a shortage or a surplus of nothing.
func (u *unit) resting(mw float64) bool { return u.kind != generator && mw == -u.offsetMW }

// sizeOf is how many small regions a region counts as, in sharing out the
// mismatch that a dispatch may have: each source brings its own rounding.
func sizeOf(units []unit) float64 {
	return max(1, float64(len(bySource(units)))/unitsPerShare)
}
