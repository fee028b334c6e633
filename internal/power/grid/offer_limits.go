package grid

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// OfferLimits are the least and the most that a pool lets any MW be offered at, in $/MWh. Nil is no limit.
type OfferLimits struct {
	Floor *float64 `json:"floor,omitempty"`
	Cap   *float64 `json:"cap,omitempty"`
}

// IsZero reports whether there is neither a floor nor a cap.
func (l OfferLimits) IsZero() bool { return l.Floor == nil && l.Cap == nil }

// Equal reports whether two limits allow the same offers.
func (l OfferLimits) Equal(m OfferLimits) bool { return l.low() == m.low() && l.high() == m.high() }

func (l OfferLimits) low() float64  { return *cmp.Or(l.Floor, new(float64(-maxC1))) }
func (l OfferLimits) high() float64 { return *cmp.Or(l.Cap, new(float64(maxC1))) }

// Validate sees that some price lies between the limits.
func (l OfferLimits) Validate() error {
	err := cmp.Or(Within("the offer floor", l.low(), maxC1), Within("the offer cap", l.high(), maxC1))
	if err == nil && l.low() >= l.high() {
		return errors.New("the offer floor must be below the offer cap")
	}
	return err
}

// Check says how a generator's offer breaks the limits, if it does. A polynomial counts from pmin to pmax.
func (l OfferLimits) Check(g *Gen) error {
	if g.Unpriced || g.Equivalent {
		return nil
	}
	first, last := g.PointAt(g.MinMW), g.PointAt(g.MaxMW)
	// A polynomial that ends exactly at a limit in decimals may pass it by the last digits of its terms.
	const lastDigits = 1e-15
	rounding := lastDigits * (math.Abs(g.C1) + max(math.Abs(first.Price), math.Abs(last.Price)))
	if len(g.Curve) > 0 {
		first, last, rounding = g.Curve[0], g.Curve[len(g.Curve)-1], 0
	}
	const asks = "generator %d asks %.10g $/MWh at %.10g MW, but the pool's offer %s is %.10g"
	switch {
	case l.Cap != nil && last.Price-*l.Cap > rounding:
		return fmt.Errorf(asks, g.ID, last.Price, last.MW, "cap", *l.Cap)
	case l.Floor != nil && *l.Floor-first.Price > rounding:
		return fmt.Errorf(asks, g.ID, first.Price, first.MW, "floor", *l.Floor)
	}
	return nil
}

// ReserveCap is the most that reserve may be offered at. That is never offered below 0, and the floor does not apply to it.
func (l OfferLimits) ReserveCap() float64 { return max(l.high(), 0) }

// CheckReserve is Check for an offer of reserve.
func (l OfferLimits) CheckReserve(o ReserveOffer) error {
	if o.Price > l.ReserveCap() {
		return fmt.Errorf("generator %d asks %.10g $/MWh for reserve product %d, but the pool's offer cap is %.10g", o.Gen, o.Price, o.Product, l.high())
	}
	return nil
}

// PointAt is the polynomial's price at some output. The conversion keeps its bits the same on every processor.
func (g *Gen) PointAt(mw float64) Point { return Point{mw, g.C1 + float64(2*g.C2*mw)} }

// Clamp returns a generator's offer with each price that is beyond a limit moved to that limit.
// The longest curve may then end where it reaches the cap, so the caller must keep the limits of an Unrated generator.
func (l OfferLimits) Clamp(g *Gen) (clamped Curve) {
	curve := g.Curve
	if len(curve) == 0 {
		curve = Curve{g.PointAt(min(g.MinMW, 0)), g.PointAt(g.MaxMW)} // a cost is counted from 0 MW
	}
	for i, p := range curve {
		for _, limit := range []float64{l.low(), l.high()} {
			if i > 0 && curve[i-1].Price < limit && limit < p.Price {
				clamped = append(clamped, curve[i-1].Toward(p, limit))
			}
		}
		if l.low() <= p.Price && p.Price <= l.high() {
			clamped = append(clamped, p)
		}
	}
	// A curve is flat beyond its ends, so only the last point is still needed: it rates a generator that has no pmax.
	last := curve[len(curve)-1]
	last.Price = min(max(last.Price, l.low()), l.high())
	clamped = slices.Compact(append(clamped, last))
	return clamped[:min(len(clamped), MaxCurvePoints)]
}

// Toward is the point on the way to another that has a price.
func (from Point) Toward(to Point, price float64) Point {
	share := (price - from.Price) / (to.Price - from.Price)
	return Point{min(from.MW+float64(share*(to.MW-from.MW)), to.MW), price}
}

// Format3Clamp is the curve that format 3's program bid in place of a generator's offer, or nil if it bid that as it was.
func (l OfferLimits) Format3Clamp(g Gen) Curve {
	exact := Gen{Unpriced: g.Unpriced, Curve: g.Curve}
	if len(g.Curve) == 0 {
		exact.Curve = Curve{g.PointAt(g.MinMW), g.PointAt(g.MaxMW)}
	}
	if l.Check(&exact) == nil {
		return nil
	}
	clamped := l.Clamp(&g)
	end := l.Clamp(&Gen{Curve: exact.Curve[len(exact.Curve)-1:]})
	return slices.Compact(append(clamped[:min(len(clamped), MaxCurvePoints-1)], end...))
}
