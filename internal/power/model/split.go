package model

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// Where links join islands, the least curtailment can often be split among them in many ways. Every unit in those islands is
// at its limit in each of them, so only the links' costs differ. The split is the one that minimises
//
//	WorthPrice × Σ curtailed  +  Σ the links' costs  +  ShareRise × Σ held × share² / 2
//
// The duals of that are the worths which the shares tell, so the two ends of each link check their own part of it.
const (
	// WorthPrice is what a worth of 1 stands for, in $/MWh. It is nobody's price.
	WorthPrice = 1e7
	// ShareRise is a tilt, in $/MWh. Islands that cost the same to help lose the same share.
	ShareRise = 0.01
	// DearestHelp is the most that a link's price counts for, either way. So a link's cost never outweighs its help.
	DearestHelp = WorthPrice / 1000
)

// SplitWorthOf is WorthOf with the share's tilt.
func SplitWorthOf(share float64) float64 {
	return WorthOf(share) + float64(ShareRise/WorthPrice*min(max(share, -1), 1))
}

// SplitShareFor is ShareFor for a worth that has that tilt.
func SplitShareFor(worth, curtailedMW, heldMW float64) float64 {
	const tilt = ShareRise / WorthPrice
	switch {
	case worth <= 1:
		return ShareFor(worth, curtailedMW, heldMW)
	case heldMW == 0 && worth-tilt <= 1: // it is told the share of the islands that it helps, which takes nothing from it
		return min((worth-1)/tilt, 1)
	}
	return ShareFor(max(worth-tilt, 1), curtailedMW, heldMW)
}

// HelpBids are the pieces of the link's cost, as a split counts them.
func (f *LinkFlow) HelpBids() []Bid {
	var counted []grid.Piece
	for _, p := range f.pieces() {
		reaches := func(price float64) float64 {
			if p.Price >= price {
				return p.FromMW
			}
			return min(p.FromMW+(price-p.Price)/math.Abs(p.Rise), p.ToMW)
		}
		lowMW, highMW := reaches(-DearestHelp), reaches(DearestHelp)
		counted = append(counted, grid.Piece{FromMW: p.FromMW, ToMW: lowMW, Price: -DearestHelp},
			grid.Piece{FromMW: lowMW, ToMW: highMW, Price: max(p.Price, -DearestHelp), Rise: p.Rise},
			grid.Piece{FromMW: highMW, ToMW: p.ToMW, Price: DearestHelp})
	}
	return f.untiltedBids(counted)
}

// HelpPrice is the price of those at so many MW from LeastMW. It is infinite beyond the link's limits.
func (f *LinkFlow) HelpPrice(helpMW float64) float64 {
	leftMW := helpMW - (f.MinMW - f.LeastMW())
	if leftMW < 0 {
		return math.Inf(-1)
	}
	for _, b := range f.HelpBids() {
		if leftMW <= b.HighMW-b.LowMW {
			return b.Price + float64(b.Rise*(b.LowMW+leftMW))
		}
		leftMW -= b.HighMW - b.LowMW
	}
	return math.Inf(1)
}
