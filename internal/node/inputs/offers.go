package inputs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// A pool may have an offer cap and floor. A cost that is given beyond them is turned away. But one may be there
// already: in the region's file, or from before the amendment. To sit out for that would let a new cap stop the pool,
// so it is bid at the limit. The bid has that as a curve, so its commitment opens to what was dispatched.

// ErrBeyondOfferLimits is for a cost above the pool's offer cap, or below its floor.
var ErrBeyondOfferLimits = errors.New("an offer is beyond the pool's limits")

// offersKey has the limits under which the contents are bid, so that a later run can make a bid again.
const offersKey = "offer-limits"

func (c *contents) offerLimits() (l grid.OfferLimits) {
	c.noted(offersKey, &l)
	return l
}

// noteOfferLimits reports whether those in force are new.
func (s *Store) noteOfferLimits() bool {
	changed := !s.offerLimits().Equal(s.outlook.Present.Offers)
	if changed {
		s.note(offersKey, s.outlook.Present.Offers)
	}
	return changed
}

// unclampedKey has those lists of the newest bid that the limits changed, as they were offered.
// Each is under its name and the tag of what was bid for it.
const unclampedKey = "unclamped"

func clampedName(b *bid, list int) string { return lists[list].name + "/" + b.Tags[list].key() }

func (c *contents) noteUnclamped(b *bid, offered grid.Inputs) {
	changed := map[string][]byte{}
	if !c.offerLimits().IsZero() {
		for i, encoded := range pack(offered).encoded {
			if !bytes.Equal(encoded, b.encoded[i]) {
				changed[clampedName(b, i)] = encoded
			}
		}
	}
	if len(changed) > 0 {
		c.note(unclampedKey, changed)
	} else {
		c.forget(unclampedKey)
	}
}

// unclamped returns the newest bid's inputs as they were offered, for an amendment that lifts a limit.
func (c *contents) unclamped(b *bid) grid.Inputs {
	var changed map[string][]byte
	c.noted(unclampedKey, &changed)
	var offered packed
	for i, encoded := range b.encoded {
		if before, clamped := changed[clampedName(b, i)]; clamped {
			encoded = before
		}
		if encoded != nil && offered.add(i, encoded) != nil {
			return b.Inputs
		}
	}
	return offered.Inputs
}

// withinLimits returns inputs with a curve in place of each cost that would break the limits, and with no reserve above the cap.
func withinLimits(r *grid.Region, in grid.Inputs, limits grid.OfferLimits) grid.Inputs {
	if limits.IsZero() {
		return in
	}
	clamped := map[int]grid.Curve{}
	for _, g := range offered(r.Gens, in) {
		if g.InService && limits.Check(&g) != nil {
			clamped[g.ID] = limits.Clamp(&g)
			in.Offers = keepingRating(in.Offers, g, clamped[g.ID])
		}
	}
	return withClamped(r, in, clamped, limits)
}

func withClamped(r *grid.Region, in grid.Inputs, clamped map[int]grid.Curve, limits grid.OfferLimits) grid.Inputs {
	in.Curves = slices.DeleteFunc(slices.Clone(in.Curves), func(c grid.OfferCurve) bool { return clamped[c.Gen] != nil })
	for gen, points := range clamped {
		in.Curves = append(in.Curves, grid.OfferCurve{Gen: gen, Points: points})
	}
	slices.SortFunc(in.Curves, func(a, b grid.OfferCurve) int { return a.Gen - b.Gen })
	in.Reserves = cappedReserves(in.Reserves, dearReserves(r, in, limits), limits.ReserveCap())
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

// dearReserves lists the offers of reserve that some inputs leave above the cap.
func dearReserves(r *grid.Region, in grid.Inputs, limits grid.OfferLimits) []grid.ReserveOffer {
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
		at, found := slices.BinarySearchFunc(settings, o, func(s grid.ReserveSetting, o grid.ReserveOffer) int { return asked(s).Compare(o) })
		if !found {
			settings = slices.Insert(settings, at, grid.ReserveSetting{Gen: o.Gen, Product: o.Product})
		}
		settings[at].Price = &price
	}
	return settings
}

// asked is an offer that has only a setting's price, or 0 if that gives none.
func asked(s grid.ReserveSetting) grid.ReserveOffer {
	return grid.ReserveOffer{Gen: s.Gen, Product: s.Product, Price: *cmp.Or(s.Price, new(0.0))}
}

// offered returns some generators with their offers, or nil if those are not valid.
func offered(gens []grid.Gen, in grid.Inputs) []grid.Gen {
	data, err := (&grid.Region{Gens: gens}).WithUnchecked(grid.Inputs{Offers: in.Offers, Curves: in.Curves})
	if err != nil {
		return nil
	}
	return data.Gens
}

// checkCosts holds the costs that are stated for an interval to its limits. Other changes pass, so that a trip is never
// turned away for its unit's price. all gives each unit's range, over which a polynomial is judged.
func (s *Store) checkCosts(all *schedule.Schedule, interval uint64, stated grid.Inputs) error {
	terms := s.outlook.At(interval)
	for _, setting := range stated.Reserves {
		if err := terms.Offers.CheckReserve(asked(setting)); err != nil {
			return fmt.Errorf("%w: in interval %d %w", ErrBeyondOfferLimits, interval, err)
		}
	}
	costs := map[int]grid.Inputs{}
	for _, o := range stated.Offers {
		if o.Polynomial != nil {
			costs[o.Gen] = grid.Inputs{Offers: []grid.Offer{o}}
		}
	}
	for _, c := range stated.Curves { // a curve wins over a polynomial
		costs[c.Gen] = grid.Inputs{Curves: []grid.OfferCurve{c}}
	}
	for _, id := range slices.Sorted(maps.Keys(costs)) {
		i, found := slices.BinarySearchFunc(terms.Region.Gens, id, func(g grid.Gen, id int) int { return g.ID - id })
		if !found { // the unit has left, or has yet to come
			continue
		}
		unit := &grid.Region{Gens: terms.Region.Gens[i : i+1]}
		for _, g := range offered(offered(unit.Gens, all.Inputs(unit, int(interval))), costs[id]) {
			if err := terms.Offers.Check(&g); err != nil {
				return fmt.Errorf("%w: in interval %d %w", ErrBeyondOfferLimits, interval, err)
			}
		}
	}
	return nil
}

// checkPutCosts passes a request for an interval that has opened, since that can only be a repeat.
func (s *Store) checkPutCosts(interval uint64, changes grid.Inputs, next map[uint64]given) error {
	if s.outlook.At(interval).Offers.IsZero() || interval <= s.opened || len(changes.Offers)+len(changes.Curves)+len(changes.Reserves) == 0 {
		return nil
	}
	return s.checkCosts(merge(s.files(), next, interval), interval, changes)
}

// checkFiledCosts checks only the costs that are new in the files. Rows from before a cap must not keep out the loads.
func (s *Store) checkFiledCosts(next *contents) error {
	var all *schedule.Schedule
	for _, n := range slices.Sorted(maps.Keys(next.filed)) {
		if s.outlook.At(n).Offers.IsZero() {
			continue
		}
		if all == nil {
			all = merge(next.files(), s.given, grid.MaxID)
		}
		if err := s.checkCosts(all, n, newCosts(s.filed[n].Inputs, next.filed[n].Inputs)); err != nil {
			return err
		}
	}
	return nil
}

// newCosts has those of an interval's offers, curves and reserves that give another cost than before.
func newCosts(was, is grid.Inputs) (changed grid.Inputs) {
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
		prices[asked(s)] = true
	}
	changed.Reserves = slices.DeleteFunc(slices.Clone(is.Reserves), func(s grid.ReserveSetting) bool { return prices[asked(s)] })
	return changed
}
