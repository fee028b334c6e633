package coordinator

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/takeback"
)

// The equations of a take-back leave open how much is taken back, and how twins share a shadow price. So a witness
// works it out again. It allows the leader's to differ by a share of its size. That is wider after a central solve,
// since two releases may not even start from the same optimum.
const roundBackShare, centralBackShare = 1e-6, 1e-3

// mostBackApartMW is mostApartMW for a round. A share alone would not do, since one weak line can make a take-back megawatts large.
const mostBackApartMW = 2e-9

// choosesItsTakeBack reports whether a round that may be the last has another take-back than follows from its point.
func (s *Solver) choosesItsTakeBack(m *market.Problem, p *market.Point, u *model.Update) bool {
	return len(u.Slices) > 0 && u.Slices[0].Closing && !sameRoundBack(s.factors.TakenBack(m, p), u)
}

func sameRoundBack(own, u *model.Update) bool {
	return sameTakeBack(own, u, roundBackShare) && apartMW(own, u) <= mostBackApartMW
}

// sameTakeBack compares the take-backs of two updates that fit one market, and price the same sums.
func sameTakeBack(own, u *model.Update, share float64) bool {
	const ordinaryMW = 1e-3 // a smaller take-back counts as this much
	samePrice := func(a, b float64) bool { return dense.Within(model.LastDecimal+share*math.Abs(a), a-b) }
	sameShadow := func(a, b model.PricedSum) bool { return b.Back != nil && samePrice(a.Back.Shadow, b.Back.Shadow) }
	apartMW, movedMW := 0.0, ordinaryMW
	for i := range own.Slices {
		a, b := &own.Slices[i], &u.Slices[i]
		if (a.Back == nil) != (b.Back == nil) {
			return false
		}
		if a.Back == nil {
			continue
		}
		if !slices.EqualFunc(a.Back.Prices, b.Back.Prices, samePrice) || !slices.EqualFunc(a.Sums, b.Sums, sameShadow) {
			return false
		}
		for k, mw := range a.BackMW {
			apartMW, movedMW = apartMW+math.Abs(mw-b.BackMW[k]), movedMW+math.Abs(mw)
		}
		for k, l := range a.HVDC {
			for n, mw := range l.BackMW {
				apartMW, movedMW = apartMW+math.Abs(mw-b.HVDC[k].BackMW[n]), movedMW+math.Abs(mw)
			}
		}
		for k, sum := range a.Sums {
			mw := sum.Back.OverMW
			apartMW, movedMW = apartMW+math.Abs(mw-b.Sums[k].Back.OverMW), movedMW+math.Abs(mw)
		}
	}
	return apartMW <= share*movedMW
}

// A central solve's take-back is found so many times at most.
const takeBackTries = 5

// takeBack returns a schedule with its take-back, or nil if it finds none that every region would accept.
// If a region would not, the take-back may have overloaded a pair that was far from full, so its flows are screened.
// A region that fails again, or for another reason, keeps its own watts.
func (w *whole) takeBack(disclosed, m *market.Problem, u *model.Update, multipliers map[market.RowKey]float64) *model.Update {
	b := w.back(multipliers)
	taker, failed := takeback.New(b, b.movers, b.debts), map[int]bool{}
	for range takeBackTries {
		taker.Find()
		back := b.addTo(m, u)
		if !check.Fits(disclosed, back) {
			return nil
		}
		err := optimal(disclosed, w.copies, back, check.IssuedTolerance)
		if err == nil {
			return back
		}
		fault, named := errors.AsType[examine.RegionError](err)
		i := w.inputOf(fault.Region)
		changed := b.screen() || b.untilted
		if named && (failed[i] || !changed) {
			changed = taker.GiveUp(i) || changed
		}
		if !changed {
			return nil
		}
		failed[i] = true
	}
	return nil
}
