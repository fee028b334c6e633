package check

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// These check what is published of losses.

// checkLosses sees that a claim publishes the losses that it was told.
func (c Claim) checkLosses(o *grid.Outline, k ToleranceFactor) error {
	b, out := &c.Result.Boundary, &c.Result.Outputs
	if b.Losses.PriceCap() != c.Penalties.LossPriceCap {
		return errors.New("its result is for another cap on the price of losses than the pool's")
	}
	if err := checkWeights(b, b.Ratings.Tangents.Pieces); err != nil {
		return err
	}
	told := b.Losses.Published()
	if out.LossMW != model.Rounded(told.TakenMW(), model.StepsPerUnit) {
		return errors.New("it publishes other losses than its share")
	}
	if err := c.checkHeldLosses(told, k); err != nil {
		return err
	}
	if err := c.checkParts(o, k); err != nil { // so none is listed in a pool without losses
		return err
	}
	for i, bus := range b.Buses {
		if parts, listed := out.PartsAt(bus); listed && !dense.Within(k*model.LastDecimal, parts.Loss-told.At(i).Price*told.Parts[i]) {
			return fmt.Errorf("the loss part of its price at bus %d is not that of its boundary values", bus)
		}
	}
	return nil
}

// Tangents sees that a report's have fine parts only in a format whose programs can read those.
func Tangents(r *model.Report, p grid.Penalties) error {
	hasFine := func(t model.Tangent) bool { return len(t.Fine) > 0 }
	if p.Format3 && slices.ContainsFunc(r.Ratings.Tangents.Pieces, hasFine) {
		return errors.New("its losses have fine parts, for which the pool's format has no room")
	}
	return nil
}

// checkHeldLosses sees that the stand-in deals just the region's losses out to its buses. Amounts that
// cancelled would let it choose what its loads pay while it is absent.
func (c Claim) checkHeldLosses(told *model.Losses, k ToleranceFactor) error {
	if c.Penalties.Format3 || told == nil {
		if len(c.StandIn.LossesMW) > 0 {
			return errors.New("its stand-in has losses, for which the pool has no room")
		}
		return nil
	}
	leftMW, sizeMW := told.TakenMW(), 0.0
	for _, p := range told.Pieces {
		sizeMW += math.Abs(p.TakenMW())
	}
	toleranceMW := k * (model.LastDecimal + 1e-9*sizeMW)
	for _, mw := range c.StandIn.LossesMW {
		leftMW, sizeMW = leftMW-mw, sizeMW-math.Abs(mw)
	}
	if !dense.Within(toleranceMW, leftMW, sizeMW) {
		return errors.New("its stand-in's buses take other losses than its share")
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
	const roomMW = 0.01 // for what the stopping rule leaves between the round's outputs and the region's
	parts := c.Result.Outputs.Parts
	if len(parts) == 0 || o.Shifters {
		return nil
	}
	b, charges := c.Result.Boundary.Published(), interior.Charges(c.StandIn, &c.Result.Boundary, parts)
	for _, t := range b.Ratings.Tangents.Pieces {
		price, charge, rentPerH := math.Abs(b.Losses.At(t.Bus).Price), charges[t.Bus], tangentRentPerH(b, &t)
		roomPerH := float64(2*model.LastDecimal*charge.SizeMW) + float64(1e-6*charge.SizePerH) + float64(price*roomMW)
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

// A LossAccount adds up the published losses of a whole pool. Its zero value is empty.
type LossAccount struct {
	islands  model.AllLost
	energies map[float64]bool
	takenMW  float64
	regions  int
}

// Add counts one region. What an absent one's buses last took is now a part of their load.
func (a *LossAccount) Add(o *model.Outputs, listed model.AllLost, held bool) {
	a.islands = append(a.islands, listed...)
	if !held {
		a.takenMW, a.regions = a.takenMW+o.LossMW, a.regions+1
	}
	for i, p := range o.Parts {
		if a.energies == nil {
			a.energies = map[float64]bool{}
		}
		if i == 0 || p.Energy != o.Parts[i-1].Energy {
			a.energies[p.Energy] = true
		}
	}
}

// Check sees that the regions take just what the islands lose, and that each price of energy is an island's and keeps to the cap.
func (a *LossAccount) Check(p grid.Penalties) error {
	lostMW := 0.0
	for _, x := range a.islands {
		spare := p.LossPriceCap - math.Abs(x.Price)
		if p.LossPriceCap == 0 || spare < -model.SignedPrice || x.GapMW > 0 && spare > model.SignedPrice {
			return fmt.Errorf("the losses at bus %d are priced beyond the pool's cap, or give way under it", x.Bus)
		}
		lostMW += x.MW
		delete(a.energies, x.Price)
	}
	if len(a.energies) > 0 {
		return errors.New("the energy part of a bus's price is not that of any island")
	}
	if !dense.Within(model.LastDecimal*float64(a.regions+len(a.islands))+1e-9*math.Abs(lostMW), lostMW-a.takenMW) {
		return fmt.Errorf("the islands lose %.6f MW, but the regions take %.6f MW", lostMW, a.takenMW)
	}
	return nil
}
