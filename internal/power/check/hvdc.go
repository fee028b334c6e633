package check

import (
	"errors"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// HVDC checks each of a region's links: that both ends were told the same, that its limits are those which the two have signed,
// and that it carries just what the prices at its ends ask, before the take-back and after it. [Border] counts what it injects.
// The boundaries must be valid, and neighbours is as for [Result].
func HVDC(b *model.Boundary, neighbours map[int]*model.Boundary, p grid.Penalties, k ToleranceFactor) error {
	for i := range b.HVDC {
		f := &b.HVDC[i]
		ends, buses := b.LinkEnds(i, neighbours)
		if err := checkLinkTerms(f, ends, buses, p); err != nil {
			return fmt.Errorf("link %d %w", f.ID, err)
		}
		if !f.InService {
			continue
		}
		if err := checkLinkResponse(f, ends, buses, k); err != nil {
			return fmt.Errorf("link %d %w", f.ID, err)
		}
	}
	return nil
}

// checkLinkTerms returns an error that completes the sentence "link N ...".
func checkLinkTerms(f *model.LinkFlow, ends [2]*model.Boundary, buses [2]int, p grid.Penalties) error {
	var signed [2]model.LinkEnd
	var shares [2]float64
	for side, end := range ends {
		if end == nil {
			continue
		}
		var index int
		signed[side], index = model.LinkEndOf(f.ID, &end.Ratings, end.HeldHVDC)
		if !end.HVDC[index].Equal(*f) {
			return errors.New("is not the same at its two ends")
		}
		shares[side] = model.ShareAt(end.Curtail, buses[side])
	}
	want := model.JoinLink(signed, p)
	want.HelpMW = f.HelpMW
	if !want.SameTerms(f) {
		return errors.New("has another status, or other limits, than its ends have signed")
	}
	return checkLinkHelp(f, shares, p)
}

// checkLinkHelp checks a link's part of the proof that a curtailment is the least, and is split as model/split.go says.
// checkBounds checks each island's.
func checkLinkHelp(f *model.LinkFlow, shares [2]float64, p grid.Penalties) error {
	lowMW, highMW := f.MinMW-f.LeastMW(), f.MaxMW-f.LeastMW()
	if f.HelpMW < lowMW || f.HelpMW > highMW {
		return errors.New("is said to help beyond its limits")
	}
	if shares == [2]float64{} && f.HelpMW != 0 {
		return errors.New("is said to help, though no held exchange gives way")
	}
	byMore, byLess, tolerance := helpGains(f, shares)
	if byMore > tolerance && f.HelpMW < highMW-helpRoundingMW(f) {
		return errors.New("could lessen a curtailment, or split it better, by carrying more")
	}
	if byLess > tolerance && f.HelpMW > lowMW+helpRoundingMW(f) {
		return errors.New("could lessen a curtailment, or split it better, by carrying less")
	}
	return nil
}

// helpRoundingMW is that of the sum of a link's pieces.
func helpRoundingMW(f *model.LinkFlow) float64 {
	return exactToleranceMW(summingRoom * (math.Abs(f.MinMW) + math.Abs(f.MaxMW)))
}

// helpGains returns the worth that a link would gain with one MW more, and with one less.
func helpGains(f *model.LinkFlow, shares [2]float64) (byMore, byLess, tolerance float64) {
	from := model.SplitWorthOf(shares[0])
	gain, size := from-f.Delivered()*model.SplitWorthOf(shares[1]), max(math.Abs(from), 1)
	if shares[0] == 0 || shares[1] == 0 { // such a link must do its utmost, unless that is worth less than help may cost
		return gain, -gain, model.DearestHelp / model.WorthPrice
	}
	roundedMW := helpRoundingMW(f)
	more, less := f.HelpPrice(f.HelpMW+roundedMW), f.HelpPrice(f.HelpMW-roundedMW)
	return gain - more/model.WorthPrice, less/model.WorthPrice - gain, relativeError * size
}

// checkLinkResponse holds the bids of a link in service as ExactInside and TakeBackInside hold a unit.
func checkLinkResponse(f *model.LinkFlow, ends [2]*model.Boundary, buses [2]int, k ToleranceFactor) error {
	prices, backPrices, tiltedPrices := make([]float64, 2), make([]float64, 2), make([]float64, 2)
	for side, end := range ends {
		prices[side] = end.Prices[buses[side]]
		if end.Back != nil {
			backPrices[side] = end.Back.Prices[buses[side]]
		}
		if end.Back.HasTilted() {
			tiltedPrices[side] = end.Back.Tilted[buses[side]]
		}
	}
	for n, bid := range f.Bids() {
		mw, price := f.TakenMW[n], dense.Dot(bid.ShiftFactors, prices)
		tolerance := exactTolerancePrice(dense.Largest(prices)) + bid.Rise*exactToleranceMW(math.Abs(mw))
		if mw < bid.LowMW || mw > bid.HighMW || !dense.Within(k*tolerance, bid.Regret(price, mw)) {
			return errors.New("does not carry exactly what the prices at its ends ask")
		}
		if len(f.BackMW) == 0 {
			continue
		}
		movedMW, movedPrice := f.BackMW[n], dense.Dot(bid.ShiftFactors, backPrices)
		untilted := ends[0].Back != nil && ends[0].Back.Untilted
		beyondMW := model.BreachMW(mw+movedMW, bid.LowMW, bid.HighMW, 0)
		tooFar := !mayMove(&bid, mw, movedMW, dense.Dot(bid.ShiftFactors, tiltedPrices), untilted, k)
		if beyondMW > k*(1e-4*math.Abs(movedMW)+lastDigits*(bid.HighMW-bid.LowMW)) || tooFar {
			return errors.New("is moved beyond its limits by the take-back")
		}
		if !followsBackPrice(&bid, mw, movedMW, price, movedPrice, dense.Largest(backPrices), untilted, k) {
			return errors.New("does not carry what the prices at its ends ask after the take-back")
		}
	}
	return nil
}
