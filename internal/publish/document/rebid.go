package document

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An honest unit may forgo this much, in $/h and in $/MWh. Both are far above the solver's tolerances and what is rounded.
const forgonePerH, forgonePerMWh = 0.1, 0.01

// CheckRerun sees that a rerun's figures rest on the same bid as those of its first dispatch. final is as signed.Rerun.InPlaceOf has them.
//
// Check alone would pass a region that withheld a unit with hindsight. But a unit could have gone to its first set point and awards,
// or any part of the way. So none may gain by that, on its first offers and at the rerun's prices.
func (b *Bid) CheckRerun(p *pool.Pool, first, final *signed.Outcome) error {
	if err := b.Check(p, final); err != nil {
		return err
	}
	roster, _ := first.Roster(p) // it has been verified under that
	i := slices.IndexFunc(final.Parts, func(part dispatch.Part) bool { return part.Region == b.Region })
	if first.Parts[i].Commitment != b.Commitment { // the proposer's units may have other limits
		return nil
	}
	was, is := &first.Parts[i].Outputs, &final.Parts[i].Outputs
	offered, wasMW, isMW := is.Offered(b.Data, roster.Settings.StoreRules()), was.SetPointsMW(), is.SetPointsMW()
	moves := awardMoves(offered.Reserves, was.Awards, is.Awards, func(a model.Award) float64 {
		return final.Head.Requirements.PriceOf(roster.Settings.Market.ReserveRules, a)
	})
	for _, g := range offered.Gens {
		price, priced := priceOf(is, &g)
		if priced && g.InService && gainsOnTheWay(&g, price, isMW[g.ID], wasMW[g.ID], moves[g.ID]) {
			return fmt.Errorf("region %d committed to it, but generator %d is at %.3f MW, which that bid does not give at $%.2f/MWh: "+
				"it could have moved toward its first %.3f MW", b.Region, g.ID, isMW[g.ID], price, wasMW[g.ID])
		}
	}
	return nil
}

// priceOf is what a generator answers to, unless its bus is dead.
func priceOf(out *model.Outputs, g *grid.Gen) (price float64, priced bool) {
	at, found := slices.BinarySearchFunc(out.Prices, g.Bus, func(p model.Price, bus int) int { return p.Bus - bus })
	if _, dead := out.DeadBus(g.Bus); dead || !found {
		return 0, false
	}
	if own := out.OwnPrice(g.ID); own != nil {
		return *own, true
	}
	return out.Prices[at].LMP, true
}

// An awardMove takes a generator's awards back to its first ones.
type awardMove struct{ sizeMW, gainPerH float64 }

func awardMoves(offers []grid.ReserveOffer, was, is model.Awards, price func(model.Award) float64) map[int]awardMove {
	backMW := map[model.Award]float64{}
	for _, a := range was {
		backMW[model.Award{Gen: a.Gen, Product: a.Product}] += a.MW
	}
	for _, a := range is {
		backMW[model.Award{Gen: a.Gen, Product: a.Product}] -= a.MW
	}
	moves := map[int]awardMove{}
	for _, o := range offers {
		a := model.Award{Gen: o.Gen, Product: o.Product}
		if mw := backMW[a]; mw != 0 {
			moves[o.Gen] = awardMove{moves[o.Gen].sizeMW + math.Abs(mw), moves[o.Gen].gainPerH + mw*(price(a)-o.Price)}
		}
	}
	return moves
}

// gainsOnTheWay tries the whole way, half of it, and so on. Costs are convex, so one of those has half of the best gain.
func gainsOnTheWay(g *grid.Gen, price, fromMW, toMW float64, awards awardMove) bool {
	sizeMW := math.Abs(toMW-fromMW) + awards.sizeMW
	for share := 1.0; share*sizeMW > model.LastDecimal; share /= 2 {
		mw := share * (toMW - fromMW)
		if gainPerH := mw*price + share*awards.gainPerH - (g.CostPerH(fromMW+mw) - g.CostPerH(fromMW)); gainPerH > forgonePerH+forgonePerMWh*share*sizeMW {
			return true
		}
	}
	return false
}
