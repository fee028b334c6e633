package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// checkRanges is format 3's rule for a region's inside prices, their loss parts and its loads' payment. It only bounds them.
// A stricter one would convict where that format's programs do not.
func (c Claim) checkRanges(o *grid.Outline, k ToleranceFactor) error {
	if len(c.StandIn.LossesMW) > 0 || len(c.Result.Points.Resistances) > 0 {
		return errors.New("it states losses by bus or by branch, for which the pool's format has no room")
	}
	if err := cmp.Or(c.CheckPriceRange(o, k), c.checkPayment(o, k), c.checkOwnPrices(k), c.checkParts(o, k)); err != nil {
		return err
	}
	b, out := &c.Result.Boundary, &c.Result.Outputs
	told := b.Losses.Published()
	for i, bus := range b.Buses {
		if parts, listed := out.PartsAt(bus); listed && !dense.Within(k*model.LastDecimal, parts.Loss-told.At(i).Price*told.Parts[i]) {
			return fmt.Errorf("the loss part of its price at bus %d is not that of its boundary values", bus)
		}
	}
	return nil
}

// checkOwnPrices sees that each is its bus's price, less the net shadow price that the pairs give its lead.
func (c Claim) checkOwnPrices(k ToleranceFactor) error {
	out := &c.Result.Outputs
	if len(out.OwnPrices) == 0 || c.StandIn.Wiring == nil {
		return nil
	}
	b := c.Result.Boundary.Published()
	for _, l := range c.StandIn.Wiring.Lines {
		if !grid.IsLead(l.ID) || out.Borrows(l.To) {
			continue
		}
		own, _ := out.Price(l.From)
		lmp, _ := out.Price(l.To)
		if !dense.Within(k*(2*model.LastDecimal+relativeError*math.Abs(lmp)), lmp-b.Shadow(l.ID)-own) {
			return fmt.Errorf("generator %d's own price does not follow from its bus's", grid.GenOfLead(l.ID))
		}
	}
	return nil
}

// CheckPriceRange bounds the prices inside the region. If all reactances are
// positive, a bus's price is a weighted mean of the boundary's, plus at most the
// whole shadow price of each binding line, since no line carries more than the
// MW that is injected. That leaves out the loss part of every price.
func (c Claim) CheckPriceRange(o *grid.Outline, k ToleranceFactor) error {
	b := c.Result.Boundary.Published()
	if o.Capacitors {
		return nil
	}
	low, high, reach := math.Inf(1), math.Inf(-1), 0.0
	for i, price := range b.Prices {
		price -= c.lossPart(b.Buses[i])
		low, high = min(low, price), max(high, price)
	}
	for _, l := range b.Binding {
		reach += math.Abs(l.Shadow)
	}
	reach += k * (2*model.LastDecimal + 1e-6*reach + 1e-9*dense.Largest(b.Prices))
	for _, p := range c.Result.Outputs.AllPrices() {
		if lmp := p.LMP - c.lossPart(p.Bus); lmp < low-reach || lmp > high+reach {
			return fmt.Errorf("its price at bus %d is %g $/MWh, but its boundary prices and shadow prices allow only %g to %g", p.Bus, p.LMP, low-reach, high+reach)
		}
	}
	return nil
}

// checkPayment follows the money. What a region's generators earn, less what its
// loads pay, is the worth of its injections at the boundary's prices, less the
// rent that its binding lines collect on the flow that those injections cause.
func (c Claim) checkPayment(o *grid.Outline, k ToleranceFactor) error {
	b, out := c.Result.Boundary.Published(), &c.Result.Outputs
	if o.Shifters {
		return nil
	}
	wantPerH, sizePerH := RevenuePerH(out, o.GenBuses)
	tolerance := pricedLoadPerH + model.LastDecimal*math.Abs(servedMW(out))
	for _, v := range out.Surpluses {
		price, _ := out.Price(v.Bus)
		wantPerH, sizePerH, tolerance = wantPerH-price*v.MW, sizePerH+math.Abs(price*v.MW), tolerance+model.LastDecimal*v.MW
	}
	for i, mw := range c.StandIn.InjectionsMW {
		wantPerH, sizePerH = wantPerH-b.Prices[i]*mw, sizePerH+math.Abs(b.Prices[i]*mw)
	}
	for _, l := range c.Result.Priced {
		shadow, flowMW := b.Shadow(l.Branch), b.Meter(l.Branch).FlowMW
		rentPerH := shadow * (flowMW - contingency.FlowAt(l.Terms, b.WideAngles()))
		wantPerH, sizePerH = wantPerH+rentPerH, sizePerH+math.Abs(rentPerH)
		tolerance += math.Abs(shadow) * LineLimitErrorMW
	}
	rentPerH, rentSizePerH := lossRentPerH(b)
	wantPerH, sizePerH = wantPerH+rentPerH, sizePerH+rentSizePerH
	dearest := 0.0
	for _, p := range out.Prices {
		dearest = max(dearest, math.Abs(p.LMP))
	}
	for _, g := range out.Gens {
		tolerance += model.LastDecimal * math.Abs(g.MW)
	}
	tolerance += dearest*imbalanceMW(out) + 1e-9*sizePerH
	if !dense.Within(k*tolerance, out.LoadPaymentPerH-wantPerH) {
		return fmt.Errorf("it says that its loads pay %.2f $/h, but its other figures give %.2f $/h", out.LoadPaymentPerH, wantPerH)
	}
	return nil
}

// checkParts sees that each price has its island's energy, and bounds its loss part. CheckPriceRange bounds the rest of it.
func (c Claim) checkParts(o *grid.Outline, k ToleranceFactor) error {
	parts, allowed := c.Result.Outputs.Parts, interior.AllowParts(c.StandIn, &c.Result.Boundary)
	if !slices.EqualFunc(parts, allowed, func(p model.PriceParts, a interior.AllowedParts) bool { return p.Bus == a.Bus && p.Energy == a.Energy }) {
		return errors.New("the energy parts of its prices are not those of their islands")
	}
	if o.Capacitors {
		return nil
	}
	for i, a := range allowed {
		room := k * (2*model.LastDecimal + 1e-6*max(-a.LowLoss, a.HighLoss))
		if loss := parts[i].Loss; loss < a.LowLoss-room || loss > a.HighLoss+room {
			return fmt.Errorf("the loss part of its price at bus %d is %g $/MWh, but its boundary's parts and its factors allow only %g to %g",
				a.Bus, loss, a.LowLoss, a.HighLoss)
		}
	}
	return c.checkCharges(o, k)
}

// checkCharges sees that the factors which the loss parts imply give the losses that the round counted. Some slopes of the lines give
// any factors and terms, so parts that pass are those of some points. Slopes round a phase shifter's loop can add any losses at all.
func (c Claim) checkCharges(o *grid.Outline, k ToleranceFactor) error {
	parts := c.Result.Outputs.Parts
	if len(parts) == 0 || o.Shifters {
		return nil
	}
	b, charges := c.Result.Boundary.Published(), interior.Charges(c.StandIn, &c.Result.Boundary, parts)
	for _, t := range b.Ratings.Tangents.Pieces {
		price, charge, rentPerH := math.Abs(b.Losses.At(t.Bus).Price), charges[t.Bus], tangentRentPerH(b, &t)
		roomPerH := float64(2*model.LastDecimal*charge.SizeMW) + float64(1e-6*charge.SizePerH) + float64(price*countedLossMW)
		if price >= model.LastDecimal && !dense.Within(k*roomPerH, charge.PerH-rentPerH) {
			return fmt.Errorf("the loss parts of its prices charge $%.2f/h for its own lines' losses, but the round counted $%.2f/h", charge.PerH, rentPerH)
		}
	}
	return nil
}

// tangentRentPerH is the worth of what a piece's own injections add to its tangent. b is as published.
func tangentRentPerH(b *model.Boundary, t *model.Tangent) float64 {
	p := b.Losses.At(t.Bus)
	return float64(p.Energy() * (p.Own.MW + t.WholeMW(b.Losses.OpenTies()) - t.DrivenMW(b.WideAngles())))
}

// lossPart is that of one of a region's prices. A borrowed price has its lender's, and a generator's own has its bus's.
func (c Claim) lossPart(bus int) float64 {
	out := &c.Result.Outputs
	if len(out.Parts) == 0 {
		return 0
	}
	if w := c.StandIn.Wiring; grid.IsLead(bus) && w != nil {
		if at, found := slices.BinarySearchFunc(w.Lines, bus, func(l grid.Branch, id int) int { return l.ID - id }); found {
			bus = w.Lines[at].To
		}
	}
	if dead, _ := out.DeadBus(bus); dead.PricedAs != 0 {
		bus = dead.PricedAs
	}
	parts, _ := out.PartsAt(bus)
	return parts.Loss
}

// lossRentPerH is what losses add to the payment of a region's loads, for some revenue and exports. b is as published.
// Its own lines' tangents earn the price of energy, as a binding line does its shadow price, and no load pays for the MW that are lost.
func lossRentPerH(b *model.Boundary) (perH, sizePerH float64) {
	for _, t := range b.Ratings.Tangents.Pieces {
		p := b.Losses.At(t.Bus)
		rentPerH, worthPerH := tangentRentPerH(b, &t), p.Own.Price*p.TakenMW()
		perH, sizePerH = perH+rentPerH-worthPerH, sizePerH+math.Abs(rentPerH)+math.Abs(worthPerH)
	}
	return perH, sizePerH
}
