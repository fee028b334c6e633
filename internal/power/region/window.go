package region

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// This file says which offers a region bids before it has to. That changes how many rounds an interval
// takes, and what the replicas see, but never the answer: see journal/decisions/bid-again.md.

const (
	// A shortage's price is public, and its size is in the region's stand-in. So its window is wide: this share of that price.
	penaltyWindowShare = 0.25
	// A region that a late round still finds short of an offer widens its window so many times for each.
	// Or the price behind a full line might pass its offers one in a round, until the central solve was due.
	lateWidening = 8
	lateStep     = model.BidStep + 2
	// A pair that an opening's trial takes beyond this share of its rating may well come to have a price.
	fillingLoading = 0.995
)

// windowOf is how near a price must be to a unit's offer for that to be bid.
func (r *Region) windowOf(u *interior.Unit, price, widening float64) float64 {
	window := widening * r.method.WindowAt(price)
	if r.method.Relative && u.IsPenalty() {
		return max(window, widening*penaltyWindowShare*math.Abs(u.C1))
	}
	return window
}

// widening is that of the window after a round, at some step, that lacked one of the region's offers.
func (r *Region) widening(step int) float64 {
	if !r.method.Relative || step < lateStep {
		return 1
	}
	return math.Pow(lateWidening, float64(1+step-lateStep))
}

// nextPieces marks the pieces of each generator's curve that are next to one which its price is near. Where a limit
// binds, few generators can relieve it, so a few MW move the price by far more than any window.
func (r *Region) nextPieces(prices []float64) []bool {
	marked, reach := make([]bool, len(r.Bidders)), r.method.NextPieces()
	for i := range r.Units {
		u := &r.Units[i]
		price := prices[u.BusIndex]
		window := r.method.WindowAt(price)
		if u.Kind != interior.Generator || !u.Movable() || price < u.Offer(u.MinMW)-window || price > u.Offer(u.MaxMW)+window {
			continue
		}
		for k := max(0, i-reach); k <= min(i+reach, len(r.Units)-1); k++ {
			marked[k] = marked[k] || k != i && r.Units[k].Source == u.Source
		}
	}
	return marked
}

// withPenaltiesBehind returns a book that also has the shortages and surpluses which would be called on if some pairs were priced at their cap.
// The price behind such a pair jumps by thousands of dollars. A window so wide would take in most of the pool's loads.
func (r *Region) withPenaltiesBehind(b *book, pairs []contingency.Name, prices []float64) *book {
	if len(pairs) == 0 || !r.method.Relative {
		return b
	}
	var lines []int
	var shadows []float64
	for _, n := range pairs {
		parts, weights := r.screening.survey.Parts(n)
		for i, l := range parts {
			lines, shadows = append(lines, l), append(shadows, weights[i]*r.Data.Penalties.ContingencyPriceCap)
		}
	}
	jumps, called := r.Network.Prices(make([]float64, len(r.Network.Equivalent.Buses)), lines, shadows), &book{}
	for i := range r.Units {
		if u := &r.Units[i]; u.IsPenalty() && u.Movable() && distanceOf(new(u.Bid(b.fromMW[i])), prices[u.BusIndex]+jumps[u.BusIndex]) <= 0 {
			called.offered = append(called.offered, i)
		}
	}
	return r.extend(b, prices, called, 1)
}

// shownOffers are those that the replicas have seen in a saved round. To bid one again shows them no new
// price, and most of the offers that a round lacks have been near the margin before.
type shownOffers map[interior.UnitKey][2]float64

func costOf(u *interior.Unit) [2]float64 { return [2]float64{u.C1, u.C2} }

// note adds a book's. A penalty's price never changes, so one shortage would have every load bid for ever.
func (shown shownOffers) note(bidders []interior.Unit, b *book) {
	for _, i := range b.offered {
		if u := &bidders[i]; !u.IsPenalty() {
			shown[u.UnitKey] = costOf(u)
		}
	}
}

// shownStores are those of which the replicas have seen a piece, by generator. A store's curve moves with its energy, and so
// is never the same twice. It counts as shown for as long as its own offer and its worth stay.
type shownStores map[int]grid.Stored

func (shown shownStores) note(data *grid.Region, bidders []interior.Unit, b *book) {
	for _, i := range b.offered {
		if s := data.StoredIn(bidders[i].ID); s != nil && bidders[i].Kind == interior.Generator {
			shown[s.Own.ID] = *s
		}
	}
}

func (shown shownStores) has(data *grid.Region, gen int) bool {
	was, known := shown[gen]
	if !known {
		return false
	}
	is := data.StoredIn(gen)
	return is != nil && is.PricedAs(&was)
}

// withShown returns a book that also has the offers which are as they were when last shown.
func (r *Region) withShown(b *book, prices []float64) *book {
	secret := func(i int) bool {
		if u := &r.Bidders[i]; u.Kind == interior.Generator && r.shownStores.has(r.Data, u.ID) {
			return false
		}
		cost, shown := r.shown[r.Bidders[i].UnitKey]
		return r.Bidders[i].Movable() && (!shown || cost != costOf(&r.Bidders[i]))
	}
	shown := &book{}
	for i := range r.Units {
		if r.Units[i].Coupling == nil && !secret(i) {
			shown.offered = append(shown.offered, i)
		}
	}
	for _, p := range r.plants { // each is bid whole
		if !slices.ContainsFunc(p.Units, secret) {
			shown.offered = append(shown.offered, p.Units...)
		}
	}
	return r.extend(b, prices, shown, 1)
}
