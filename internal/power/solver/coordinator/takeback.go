package coordinator

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// The equations of a take-back leave open how much is taken back, and how twins share a shadow price. So a witness
// works it out again. It allows the leader's to differ by a share of its size. That is wider after a central solve,
// since processors may not even start from the same optimum.
const roundBackShare, centralBackShare = 1e-6, 1e-3

// choosesItsTakeBack reports whether a round that may be the last has another take-back than follows from its point.
func (s *Solver) choosesItsTakeBack(m *market.Problem, p *market.Point, u *model.Update) bool {
	return len(u.Slices) > 0 && u.Slices[0].Closing && !sameTakeBack(s.factors.Update(m, p), u, roundBackShare)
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

// takeBack returns a schedule with its take-back, or nil if it finds none that every region would accept. Only where
// capacitors magnify the watts into kilowatts does it need the second try, which minds far more limits.
func (w *whole) takeBack(disclosed *market.Problem, u *model.Update, multipliers map[market.RowKey]float64) *model.Update {
	for _, nearlyFullMW := range []float64{0.01, 10 * model.MostBackMW} {
		back := w.withTakeBack(u, multipliers, nearlyFullMW)
		if back == nil || check.Fits(disclosed, back) && w.complete(disclosed, back) == nil {
			return back
		}
	}
	return nil
}

// withTakeBack restates the optimum as a market of the units that are near the margin and the limits that are nearly
// full, so that its take-back is an ordinary round's. It returns nil if that takes too much work.
func (w *whole) withTakeBack(u *model.Update, multipliers map[market.RowKey]float64, nearlyFullMW float64) *model.Update {
	sums, watched := slices.Clone(w.pairs), map[int]bool{}
	for _, p := range w.screened {
		if !w.held[model.LimitOf(p)] {
			sums = append(sums, model.SumOfPair(p, w.market.ContingencyPriceCap))
		}
	}
	sums = slices.DeleteFunc(sums, func(s model.Sum) bool {
		flow, highMW := w.limitOf(&s)
		return multipliers[market.KeyOfSum(&s)] == 0 && w.problem.FlowMW(flow).Minus(highMW).Coarse-w.pairOverloadMW(s.Group) < -nearlyFullMW
	})
	slices.SortFunc(sums, func(a, b model.Sum) int { return cmp.Or(a.Group-b.Group, a.Case-b.Case) })
	for _, s := range sums {
		for _, part := range s.Parts {
			watched[part.Branch] = true
		}
	}
	in, units := slices.Clone(w.in), make([][]int, len(w.in))
	dense.InParallel(len(in), func(i int) {
		if r := w.regions[i]; r != nil {
			var lines []int
			for l, mw := range w.flowsMW(i) {
				if line := r.Region.Network.Lines[l]; watched[line.ID] || line.LimitMW > 0 && math.Abs(mw) > line.LimitMW-nearlyFullMW {
					lines = append(lines, line.ID)
				}
			}
			in[i].Report, units[i] = r.Marginal(&u.Slices[i], lines)
			in[i].Report.Huge, in[i].Report.LargestMultiplier = true, model.MaxMultiplier
		}
	})
	m, err := w.solver.market(in)
	if err != nil {
		return nil
	}
	m.AddSums(sums)
	p := answeredPoint(m, u)
	for i, pricing := range m.Pricing(p) {
		if !slices.EqualFunc(pricing.Sums, u.Slices[i].Sums, func(a, b model.PricedSum) bool { return a.Sum.Equal(&b.Sum) }) {
			return nil
		}
	}
	d, ok := clearing.TakeBack(m, p, clearing.NewShiftFactors())
	if !ok {
		return nil
	}
	back := clearing.AddTakeBack(m, p, d, u)
	for i := range in {
		if s := &back.Slices[i]; s.Schedule != nil {
			byBid := s.BackMW
			s.BackMW = dense.Copy(make([]float64, len(s.Schedule.OutputMW)))
			for k, unit := range units[i] {
				s.BackMW[unit] = byBid[k]
			}
		}
	}
	return back
}
