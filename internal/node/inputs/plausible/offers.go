package plausible

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// WithinLimits returns inputs with a curve in place of each cost that would break the limits, and with no reserve above the cap.
func WithinLimits(r *grid.Region, in grid.Inputs, limits grid.OfferLimits) grid.Inputs {
	if limits.IsZero() {
		return in
	}
	clamped := map[int]grid.Curve{}
	for _, g := range Offered(r.Gens, in) {
		if g.InService && limits.Check(&g) != nil {
			clamped[g.ID] = limits.Clamp(&g)
			in.Offers = keepingRating(in.Offers, g, clamped[g.ID])
		}
	}
	return WithClamped(r, in, clamped, limits)
}

// WithClamped is WithinLimits, given the curves that take the place of costs.
func WithClamped(r *grid.Region, in grid.Inputs, clamped map[int]grid.Curve, limits grid.OfferLimits) grid.Inputs {
	in.Curves = slices.DeleteFunc(slices.Clone(in.Curves), func(c grid.OfferCurve) bool { return clamped[c.Gen] != nil })
	for gen, points := range clamped {
		in.Curves = append(in.Curves, grid.OfferCurve{Gen: gen, Points: points})
	}
	slices.SortFunc(in.Curves, func(a, b grid.OfferCurve) int { return a.Gen - b.Gen })
	in.Reserves = cappedReserves(in.Reserves, DearReserves(r, in, limits), limits.ReserveCap())
	return in
}

// keepingRating returns offers, which are in order, with the limits of a generator that its clamped curve would rate lower.
func keepingRating(offers []grid.Offer, g grid.Gen, clamped grid.Curve) []grid.Offer {
	if !g.Unrated || clamped[len(clamped)-1].MW >= g.MaxMW || len(clamped) < grid.MaxCurvePoints {
		return offers
	}
	offers = slices.Clone(offers)
	at, found := slices.BinarySearchFunc(offers, g.ID, func(o grid.Offer, gen int) int { return o.Gen - gen })
	if !found {
		offers = slices.Insert(offers, at, grid.Offer{Gen: g.ID})
	}
	offers[at].Limits = &grid.Limits{MinMW: g.MinMW, MaxMW: g.MaxMW}
	return offers
}

// DearReserves lists the offers of reserve that some inputs leave above the cap.
func DearReserves(r *grid.Region, in grid.Inputs, limits grid.OfferLimits) []grid.ReserveOffer {
	data, err := (&grid.Region{Gens: r.Gens, Reserves: r.Reserves}).WithUnchecked(grid.Inputs{Offers: in.Offers, Reserves: in.Reserves})
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(data.Reserves, func(o grid.ReserveOffer) bool {
		return o.MW == 0 || !data.Gen(o.Gen).InService || limits.CheckReserve(o) == nil
	})
}

// cappedReserves returns settings, which are in order, with a price for each of some offers.
func cappedReserves(settings []grid.ReserveSetting, dear []grid.ReserveOffer, price float64) []grid.ReserveSetting {
	settings = slices.Clone(settings)
	for _, o := range dear {
		at, found := slices.BinarySearchFunc(settings, o, func(s grid.ReserveSetting, o grid.ReserveOffer) int { return Asked(s).Compare(o) })
		if !found {
			settings = slices.Insert(settings, at, grid.ReserveSetting{Gen: o.Gen, Product: o.Product})
		}
		settings[at].Price = &price
	}
	return settings
}

// Asked is an offer that has only a setting's price, or 0 if that gives none.
func Asked(s grid.ReserveSetting) grid.ReserveOffer {
	return grid.ReserveOffer{Gen: s.Gen, Product: s.Product, Price: *cmp.Or(s.Price, new(0.0))}
}

// Offered returns some generators with their offers, or nil if those are not valid.
func Offered(gens []grid.Gen, in grid.Inputs) []grid.Gen {
	data, err := (&grid.Region{Gens: gens}).WithUnchecked(grid.Inputs{Offers: in.Offers, Curves: in.Curves})
	if err != nil {
		return nil
	}
	return data.Gens
}

// NewCosts has those of an interval's offers, curves and reserves that give another cost than before.
func NewCosts(was, is grid.Inputs) (changed grid.Inputs) {
	polynomials, curves := map[int]*grid.Polynomial{}, map[int]grid.Curve{}
	for _, o := range was.Offers {
		polynomials[o.Gen] = o.Polynomial
	}
	for _, c := range was.Curves {
		curves[c.Gen] = c.Points
	}
	changed.Offers = slices.DeleteFunc(slices.Clone(is.Offers), func(o grid.Offer) bool {
		return o.Polynomial == nil || polynomials[o.Gen] != nil && *polynomials[o.Gen] == *o.Polynomial
	})
	changed.Curves = slices.DeleteFunc(slices.Clone(is.Curves), func(c grid.OfferCurve) bool {
		return slices.Equal(curves[c.Gen], c.Points)
	})
	prices := map[grid.ReserveOffer]bool{}
	for _, s := range was.Reserves {
		prices[Asked(s)] = true
	}
	changed.Reserves = slices.DeleteFunc(slices.Clone(is.Reserves), func(s grid.ReserveSetting) bool { return prices[Asked(s)] })
	return changed
}
