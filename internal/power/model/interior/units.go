package interior

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// The optimiser knows only units, each of which offers a range of MW along one straight
// line. A generator is one unit for each piece of its offer curve. Since its price never
// falls, the pieces fill in order by themselves.
//
// A bus's shortage is a unit too: the demand that the bus must take, bid at the shortage
// price. The bus starts from nothing served, and the unit runs from all that demand
// (a negative output) up to zero. A surplus is its mirror image. Measured that way, a load
// of a hundred million MW never enters a sum, but only the little of it that is served.

// A range of less than a microwatt counts as none. An offer's tilt is a price over its range, and must stay finite.
// A million such ranges together are less than an island's relaxation.
const leastRangeMW = 1e-12

// A Source is what a dispatch publishes an amount for.
type Source struct {
	Kind kind
	id   int // the generator's or the bus's
}

// Product is that of an award.
func (s Source) Product() int { return int(s.Kind-firstAward) + 1 }

func (s Source) String() string {
	if s.Kind >= firstAward {
		return fmt.Sprintf("generator %d's award of product %d", s.id, s.Product())
	}
	return fmt.Sprintf([...]string{"generator %d", "the shortage at bus %d", "the surplus at bus %d"}[s.Kind], s.id)
}

type kind uint8

const (
	Generator kind = iota
	shortage
	Surplus
	firstAward // and one more for each further product: see plant.go
)

// A Unit has the ID, limits and line of its embedded Gen, and no curve.
type Unit struct {
	grid.Gen
	UnitKey
	// OffsetMW is added to the sum of a source's units to give what it injects: a
	// generator's output, a shortage, or minus a surplus.
	OffsetMW float64
	// cheaperMW is what a gateway's shortage or surplus injects before this unit of it moves.
	cheaperMW float64
	BusIndex  int     // its index in the region
	Rise      float64 // of its offer, in $/MWh per MW
	Neutral   float64 // the slope for when nothing is known

	Coupling *Coupling // nil unless the unit is a plant's
}

// A UnitKey names a unit from one interval to the next.
type UnitKey struct {
	Source
	segment int
}

// Units lists the units of a region, with those of each source together: the
// generators in service, then the shortages, then the surpluses.
func Units(data *grid.Region, n *Network) (units []Unit) {
	takesMW, givesMW := make([]float64, len(data.Buses)), make([]float64, len(data.Buses))
	for _, g := range data.Gens {
		if g.InService {
			units = appendGenerator(units, g, n.Index(g.Bus))
			bus := n.Index(data.RealBus(&g))
			takesMW[bus], givesMW[bus] = takesMW[bus]+max(-g.MaxMW, 0), givesMW[bus]+max(g.MinMW, 0)
		}
	}
	gateways := gatewaysOf(data)
	for _, r := range []relief{{shortage, 1, data.ShortagePrice, takesMW}, {Surplus, -1, data.SurplusPrice, givesMW}} {
		if r.price > 0 {
			units = r.appendUnits(units, data, gateways)
		}
	}
	return units
}

// appendGenerator keeps each piece where it lies on the curve, so that a piece's output
// is the generator's, clipped to that piece.
func appendGenerator(units []Unit, g grid.Gen, bus int) []Unit {
	from := Source{Generator, g.ID}
	if len(g.Curve) == 0 {
		return append(units, NewUnit(g, UnitKey{Source: from}, bus, 0, g.C1))
	}
	for i, p := range g.Curve.Pieces(g.MinMW, g.MaxMW) {
		line, offsetMW := grid.Gen{ID: g.ID, Bus: g.Bus, MinMW: p.FromMW, MaxMW: p.ToMW, C2: p.Rise / 2, C1: p.Price - float64(p.Rise*p.FromMW)}, 0.0
		if i > 0 {
			offsetMW = -p.FromMW
		}
		units = append(units, NewUnit(line, UnitKey{from, p.Segment}, bus, offsetMW, p.Price))
	}
	return units
}

// NewUnit is also given a price that is typical of the unit's offer.
func NewUnit(line grid.Gen, key UnitKey, bus int, offsetMW, price float64) Unit {
	if line.MaxMW-line.MinMW < leastRangeMW {
		line.MaxMW = line.MinMW
	}
	u := Unit{Gen: line, UnitKey: key, OffsetMW: offsetMW, BusIndex: bus, Rise: 2 * line.C2}
	typical := u
	typical.C1 = price
	u.Neutral = 1 / (u.Rise + max(neutralSweep, sweepShare*math.Abs(typical.Blurred(WidestBlur).C1))/SpanMW(line))
	return u
}

// IdleMW returns what each bus injects when all its units are at zero.
func IdleMW(data *grid.Region, n *Network, units []Unit) []float64 {
	return ByBus(n.Withdrawals(data), units, func(i int) float64 { return units[i].OffsetMW })
}

// ByBus returns some injections, plus an amount for each unit at its bus. It rounds each bus only once, since
// the amounts of a thousand equal units would all round the same way.
func ByBus(baseMW []float64, units []Unit, amountMW func(i int) float64) []float64 {
	x := sparse.NewVector(slices.Clone(baseMW), true)
	for i := range units {
		bus := units[i].BusIndex
		x.Set(bus, x.At(bus).Plus(sparse.Wide{Coarse: amountMW(i)}))
	}
	return x.Coarse
}

// BySource cuts a list of units into those of each source.
func BySource(units []Unit) (groups [][]Unit) {
	for start := 0; start < len(units); {
		end := start + 1
		for end < len(units) && units[end].Source == units[start].Source {
			end++
		}
		groups, start = append(groups, units[start:end]), end
	}
	return groups
}

// OutputFor is where on a unit's line its source injects so much. It may be outside the unit's range.
func (u *Unit) OutputFor(injectedMW float64) float64 {
	if u.Kind == Generator {
		return injectedMW
	}
	return injectedMW - u.OffsetMW - u.cheaperMW
}

// Start is the unit's output for a source that injected so much before. No grid could carry
// an absurd load, so such a one starts unserved.
func (u *Unit) Start(injectedMW float64) float64 {
	mw := u.Clip(u.OutputFor(injectedMW))
	if u.Kind != Generator && math.Abs(mw) > model.OrdinaryMW {
		return u.Clip(0)
	}
	return mw
}

// IsPenalty reports whether the unit is a shortage or a surplus.
func (u *Unit) IsPenalty() bool { return u.Kind == shortage || u.Kind == Surplus }

// Resting reports whether the unit is a shortage or a surplus of nothing.
func (u *Unit) Resting(mw float64) bool { return u.Kind != Generator && mw == -u.OffsetMW }

// Size is how many small regions a region counts as, in sharing out the
// mismatch that a dispatch may have: each source brings its own rounding.
func Size(units []Unit) float64 {
	return max(1, float64(len(BySource(units)))/model.UnitsPerShare)
}

// WidestBlur is the width of the cell of prices that hides an offer at first: see region/blur.go.
const WidestBlur = 1.0 // $/MWh

// CheapOffer is how far the one wide cell about $0 reaches either way: see region/blur.go.
const CheapOffer = 10.0 // $/MWh

// Blurred returns the unit with its offer curve moved to the middle of its cell. Each
// generator's cells start elsewhere, so that the errors neither add up nor make ties.
func (u Unit) Blurred(blur float64) *Unit {
	if blur > 0 {
		_, start := math.Modf(float64(u.ID) * math.Phi)
		u.C1 = start + (math.Floor((u.C1-start)/blur)+0.5)*blur
	}
	return &u
}

// A unit's Neutral slope, from which its ADMM steps start: see region/supply.go.
const (
	neutralSweep = 7.0 // $/MWh over which a neutral line sweeps a generator's range
	sweepShare   = 0.3 // or this share of its offer, if more: scarcity is priced in thousands
)

// SpanMW is a generator's range, as far as that counts towards its slope.
func SpanMW(g grid.Gen) float64 { return min(max(g.MaxMW-g.MinMW, 1e-9), model.NeutralMW) }

// Movable reports whether the unit has any range.
func (u *Unit) Movable() bool { return u.MaxMW > u.MinMW }

// Marginal reports whether an output is strictly between the unit's limits.
func (u *Unit) Marginal(mw float64) bool { return mw > u.MinMW && mw < u.MaxMW }

// Clip returns the nearest output that is within the unit's limits.
func (u *Unit) Clip(mw float64) float64 { return min(max(mw, u.MinMW), u.MaxMW) }

// Offer is the unit's marginal cost at an output, in $/MWh.
func (u *Unit) Offer(mw float64) float64 { return u.C1 + float64(u.Rise*mw) }

// Bid is a movable unit's offer, measured from some output and without its shift factors.
// An offer that is flat, or nearly so, is tilted about its output nearest to zero.
func (u *Unit) Bid(fromMW float64) model.Bid {
	tilt := max(0, model.TieRise/min(u.MaxMW-u.MinMW, model.NeutralMW)-u.Rise)
	b := model.Bid{LowMW: u.MinMW - fromMW, HighMW: u.MaxMW - fromMW, Rise: u.Rise + tilt}
	b.Price = u.Offer(fromMW) + (float64(tilt*(fromMW-u.Clip(0))) + 0) // which is never a negative zero
	if b.Flat() {                                                      // all of its rise counts, so that Bid.TiltAt does not depend on fromMW
		b.Tilt = float64(b.Rise*(fromMW-u.Clip(0))) + 0
	}
	return b
}
