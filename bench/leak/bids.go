package main

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// readBids finds whose each offer is, and narrows the range of any generator that is
// alone in a block.
func (a *attacker) readBids(round int, report *model.Report) {
	footprints := a.network.footprints(report.Monitored)
	if model.Sketches(report) {
		a.readSketch(report, footprints)
		return
	}
	prices := a.prices(round)
	for _, bid := range report.Bids.Offers {
		for _, gen := range a.owners(bid, footprints) {
			a.note(gen, a.data.Gens[gen].MinMW-bid.LowMW, bid.Price, fromBid)
		}
	}
	for _, block := range report.Bids.Aggregates {
		if math.Abs(block.Price) == interior.CheapOffer { // a guess within that cell is luck: see S11
			continue
		}
		for _, gen := range a.owners(block, footprints) {
			// The block is priced at the far side of a cell, which is narrower the nearer it is to the price.
			width, band := interior.WidestBlur, &a.bands[gen]
			for width > 1.0/16 && math.Abs(block.Price-prices[gen]) < 1.25*width {
				width /= 4
			}
			near := block.Price - math.Copysign(width, block.HighMW+block.LowMW)
			low, high := min(near, block.Price), max(near, block.Price)
			if *band == [2]float64{} && !a.triesZero || low >= band[1] || high <= band[0] { // the offer has changed, or this is its first band
				*band = [2]float64{low, high}
			}
			band[0], band[1] = max(band[0], low), min(band[1], high)
			a.note(gen, a.data.Gens[gen].MinMW-block.LowMW, (band[0]+band[1])/2, fromBlock)
		}
	}
}

// readSketch takes each offer to pass through the middle of its stroke.
func (a *attacker) readSketch(report *model.Report, footprints [][]float64) {
	for _, stroke := range report.Bids.Offers {
		for _, gen := range a.owners(stroke, footprints) {
			g := a.data.Gens[gen]
			a.note(gen, (g.MinMW+g.MaxMW)/2, stroke.Price+stroke.Rise*(stroke.LowMW+stroke.HighMW)/2, fromBlock)
		}
	}
}

// owners returns the generators that have a bid's size and footprint.
func (a *attacker) owners(bid model.Bid, footprints [][]float64) (gens []int) {
	near := func(x, y float64) bool { return math.Abs(x-y) < 1e-7 }
	for gen, g := range a.data.Gens {
		if movable(g) && near(g.MaxMW-g.MinMW, bid.HighMW-bid.LowMW) && slices.EqualFunc(footprints[gen], bid.ShiftFactors, near) {
			gens = append(gens, gen)
		}
	}
	return gens
}
