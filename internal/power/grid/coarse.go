package grid

import (
	"math"
	"slices"
)

// A false forecast costs its author nothing, so a member could steer an outlook's prices past its rivals' offers, and read
// each off the unit that moves. No check can tell such a forecast from a true one. So a region can give the outlook only
// coarse prices, and then nothing that anyone does there can show more.

const (
	// Coarse prices are whole dollars up to coarseFrom, and beyond that each is coarseRatio times the last.
	coarseFrom  = 10.0
	coarseRatio = 1.1
)

// CoarsePrice is the rung of a fixed ladder that is nearest to a price. It never falls as the price rises.
func CoarsePrice(price float64) float64 {
	if math.Abs(price) <= coarseFrom {
		return math.Round(price) + 0
	}
	rung := math.Round(math.Log(math.Abs(price)/coarseFrom) / math.Log(coarseRatio))
	return math.Copysign(math.Round(100*coarseFrom*math.Pow(coarseRatio, rung))/100, price)
}

// Coarse returns a copy of r in which each price of energy or reserve, and each store's worth, is a CoarsePrice, or else at a limit.
func (r *Region) Coarse(limits OfferLimits) *Region {
	next := r.Clone()
	offered := func(price float64) float64 { return min(max(CoarsePrice(price), limits.low()), limits.high()) }
	for i := range next.Gens {
		next.Gens[i].reprice(offered)
	}
	for i := range next.Reserves {
		o := &next.Reserves[i]
		o.Price = min(CoarsePrice(o.Price), limits.ReserveCap())
	}
	for i := range next.Stores {
		worth := slices.Clone(next.Stores[i].Worth)
		for j := range worth {
			worth[j].Price = min(max(CoarsePrice(worth[j].Price), -maxC1), maxC1)
		}
		next.Stores[i].Worth = worth
	}
	return next
}

// reprice maps the price at each point of a generator's curve, or at each end of its polynomial.
func (g *Gen) reprice(to func(float64) float64) {
	if g.Unpriced || g.Equivalent {
		return
	}
	curve := slices.Clone(g.Curve)
	if len(curve) == 0 {
		curve = Curve{g.PointAt(g.MinMW), g.PointAt(g.MaxMW)}
	}
	for i := range curve {
		curve[i].Price = to(curve[i].Price)
	}
	g.C2, g.C1, g.Curve = 0, 0, slices.Compact(curve)
	if curve[0].Price == g.Curve[len(g.Curve)-1].Price && !g.Unrated {
		g.C1, g.Curve = curve[0].Price, nil
	}
}
