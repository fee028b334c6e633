package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// A piece of a curve may run on for up to a watt beyond its last point, and a steep one is rounded by less than a watt's
// worth. So a bid is judged this far inside its ends.
const offerEndMW = 2e-6

// Offers reports an offer that a valid report bids or discloses beyond the pool's cap or floor. A bid does not say what
// it is of, so any passes that is flat at one of reliefs: the prices at which the region's load or output gives way.
func Offers(r *model.Report, limits grid.OfferLimits, reliefs []float64) error {
	if r.Disclosure != nil {
		return RegionOffers(&r.Disclosure.Region, limits)
	}
	if !model.BidsExactly(r) || limits.IsZero() { // a sketch sets no price, and its cells may straddle a limit
		return nil
	}
	for k := range r.Bids.Offers {
		b := &r.Bids.Offers[k]
		if keepsLimits(r, b, limits) {
			continue
		}
		if !slices.ContainsFunc(reliefs, func(price float64) bool { return asksWithin(b, price, price) }) {
			return fmt.Errorf("its bid %d is beyond the pool's offer cap or floor", k+1)
		}
	}
	return nil
}

// FirmBids sees that a valid report passes the pool's cap or floor at the price of firm loop flow only for as much as its ruling allows.
func FirmBids(r *model.Report, limits grid.OfferLimits, p grid.Penalties) error {
	if !model.BidsExactly(r) {
		return nil
	}
	for _, sign := range []float64{1, -1} {
		price, bidMW := sign*interior.FirmPrice(p), 0.0
		for k := range r.Bids.Offers {
			if b := &r.Bids.Offers[k]; asksWithin(b, price, price) && !keepsLimits(r, b, limits) {
				bidMW += b.HighMW - b.LowMW
			}
		}
		if bidMW > max(sign*r.Ruling.Firm.NetMW, 0)+r.Ruling.Firm.InnerMW+firmRoundingMW {
			return errors.New("it bids more loop flow as firm than other members confirm")
		}
	}
	return nil
}

// firmRoundingMW allows for a watt at each of ten thousand gateways.
const firmRoundingMW = 0.01

func keepsLimits(r *model.Report, b *model.Bid, limits grid.OfferLimits) bool {
	if isAward(r, b) {
		return asksWithin(b, 0, limits.ReserveCap())
	}
	floor, most := rangeOf(limits)
	return asksWithin(b, floor, most)
}

func rangeOf(limits grid.OfferLimits) (floor, most float64) {
	return *cmp.Or(limits.Floor, new(math.Inf(-1))), *cmp.Or(limits.Cap, new(math.Inf(1)))
}

func isAward(r *model.Report, b *model.Bid) bool {
	return slices.ContainsFunc(b.Effects, func(e model.Effect) bool { return r.Entries[e.Entry].Kind == model.RequirementSum })
}

// asksWithin allows for the tilt that every bid has, and for rounding. It gives the same answer on every processor.
func asksWithin(b *model.Bid, low, high float64) bool {
	fall, rise := float64(b.Rise*(b.LowMW+offerEndMW)), float64(b.Rise*(b.HighMW-offerEndMW))
	tilt := float64(model.TieRise * (1 + (b.HighMW-b.LowMW)/model.NeutralMW))
	slack := tilt + float64(1e-12*(math.Abs(b.Price)+math.Abs(fall)+math.Abs(rise)))
	return b.Price+fall >= low-slack && b.Price+rise <= high+slack
}

// RegionOffers reports an offer in a region's valid data that is beyond the pool's cap or floor.
func RegionOffers(data *grid.Region, limits grid.OfferLimits) error {
	// What Check allows for rounding goes by a unit's range, which its ramp rates have narrowed since its agent asked.
	floor, most := rangeOf(limits)
	wider := grid.OfferLimits{Floor: new(floor - model.TieRise), Cap: new(most + model.TieRise)}
	for _, g := range data.Gens {
		idle := g.MinMW == 0 && g.MaxMW == 0 // as an equivalent unit is, which has no price
		if g.InService && !idle && wider.Check(&g) != nil {
			return limits.Check(&g)
		}
	}
	for _, o := range data.Reserves {
		if err := limits.CheckReserve(o); err != nil && o.MW > 0 && data.Gen(o.Gen).InService {
			return err
		}
	}
	return nil
}
