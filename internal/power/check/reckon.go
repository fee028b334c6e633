package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

const (
	// reckonedShare is allowed of the terms behind a figure that is worked out again, for another processor's rounding.
	reckonedShare = 1e-12
	// countedLossMW covers what the stopping rule leaves between the round's outputs and the region's.
	countedLossMW = 0.01
)

// checkInsidePrices works out a region's prices, their parts and its loads' payment again from its stand-in.
func (c Claim) checkInsidePrices(o *grid.Outline, k ToleranceFactor) error {
	if c.StandIn.Wiring == nil { // checkStatus rejects that
		return nil
	}
	want, err := interior.Reckon(c.StandIn, c.Result, o.GenBuses)
	if err != nil {
		return err
	}
	out := &c.Result.Outputs
	return cmp.Or(c.checkOwnLosses(want, k), reckonPrices(out, want, k), reckonParts(out, want, k), reckonPayment(out, want, k))
}

// lastDigit is how far a published price, or a part of one, may be from a reckoning's.
func lastDigit(r *interior.Reckoning) float64 {
	return 1.5*model.LastDecimal + reckonedShare*dense.Largest(r.Prices)
}

func reckonPrices(out *model.Outputs, want *interior.Reckoning, k ToleranceFactor) error {
	prices, reckoned, tolerance := out.AllPrices(), want.Outputs.AllPrices(), k*lastDigit(want)
	if !slices.EqualFunc(prices, reckoned, func(a, b model.Price) bool { return a.Bus == b.Bus }) {
		return errors.New("it does not price just the buses of its network")
	}
	for i, p := range prices {
		switch {
		case out.Borrows(p.Bus): // that is left to checkStatus
		case dense.Within(tolerance, p.LMP-reckoned[i].LMP):
		case grid.IsLead(p.Bus):
			return fmt.Errorf("generator %d's own price is %g $/MWh, but its network gives %g", grid.GenOfLead(p.Bus), p.LMP, reckoned[i].LMP)
		default:
			return fmt.Errorf("its price at bus %d is %g $/MWh, but its network gives %g", p.Bus, p.LMP, reckoned[i].LMP)
		}
	}
	return nil
}

func reckonParts(out *model.Outputs, want *interior.Reckoning, k ToleranceFactor) error {
	reckoned, tolerance := want.Outputs.Parts, k*lastDigit(want)
	if !slices.EqualFunc(out.Parts, reckoned, func(a, b model.PriceParts) bool { return a.Bus == b.Bus && a.Energy == b.Energy }) {
		return errors.New("the energy parts of its prices are not those of their islands")
	}
	for i, p := range out.Parts {
		if !dense.Within(tolerance, p.Loss-reckoned[i].Loss) {
			return fmt.Errorf("the loss part of its price at bus %d is %g $/MWh, but its points give %g", p.Bus, p.Loss, reckoned[i].Loss)
		}
	}
	return nil
}

func reckonPayment(out *model.Outputs, want *interior.Reckoning, k ToleranceFactor) error {
	tolerance := pricedLoadPerH + model.LastDecimal*want.MarginalPerH + reckonedShare*want.SizePerH
	if perH := want.Outputs.LoadPaymentPerH; !dense.Within(k*tolerance, out.LoadPaymentPerH-perH) {
		return fmt.Errorf("it says that its loads pay %.2f $/h, but its other figures give %.2f $/h", out.LoadPaymentPerH, perH)
	}
	return nil
}

// checkOwnLosses sees that a region's points are those by which the round counted its losses, and dealt them out.
func (c Claim) checkOwnLosses(want *interior.Reckoning, k ToleranceFactor) error {
	x, b := want.Losses, &c.Result.Boundary
	told := b.Losses.Published()
	if !b.Ratings.Tangents.Equal(new(x.Tangents())) {
		return errors.New("its points do not give the tangents that it bid")
	}
	if x == nil {
		if len(c.StandIn.LossesMW) > 0 {
			return errors.New("its stand-in has losses, though it has no points")
		}
		return nil
	}
	sameMW := func(a, b float64) bool { return dense.Within(k*model.LastDecimal, a-b) }
	if !slices.EqualFunc(c.StandIn.LossesMW, x.TakenMW(told), sameMW) {
		return errors.New("its stand-in's buses take other losses than their shares")
	}
	sumsMW, sizesMW := x.SignedMW(c.StandIn)
	meanPrices, meanParts := x.Means(want.Prices, told), x.MeanParts(told)
	for i, t := range b.Ratings.Tangents.Pieces {
		own := told.At(t.Bus).Own
		if mw := sumsMW[i] - t.WholeMW(told.OpenTies()); !dense.Within(k*(countedLossMW+1e-9*sizesMW[i]), mw-own.MW) {
			return fmt.Errorf("its lines lose %g MW, but the round counted %g", mw, own.MW)
		}
		if !dense.Within(k*meanRoom*lastDigit(want), meanPrices[i]-own.Price, meanParts[i]-own.Part) {
			return errors.New("its prices, or their loss parts, do not have the mean that the round counted")
		}
	}
	return nil
}
