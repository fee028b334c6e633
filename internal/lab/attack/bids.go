package attack

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
)

// The misreports in this file are those of a region that bids. Unless they say
// otherwise they leave an ADMM report alone, and keep the rule that bids only grow,
// so that the region is not simply left out for breaking it.

// WhileBidding applies a misreport only to reports with bids.
func WhileBidding(lie Misreport) Misreport {
	return func(round uint64, r *model.Report) {
		if r.Bids != nil {
			lie(round, r)
		}
	}
}

// Reneging applies a change to the bids of each answer, and not to the opening's.
// A region that has bid no offer can renege only on its base, and does that.
func Reneging(change func(*model.Bids)) Misreport {
	return WhileBidding(func(round uint64, r *model.Report) {
		switch {
		case round == 0:
		case change != nil && len(r.Bids.Offers) > 0:
			change(r.Bids)
		default:
			r.BaseMW[0] += 0.001
		}
	})
}

// atBoundary is a bid for power at the region's first boundary bus.
func atBoundary(r *model.Report, mw, price float64) model.Bid {
	b := model.Bid{HighMW: mw, Price: price, Rise: 1 / mw, ShiftFactors: make([]float64, len(r.BaseMW))}
	b.ShiftFactors[0] = 1
	return b
}

// DripBids bids one more cheap megawatt with each step, for as long as the region
// has generators to show for them, as if it were slowly finding its margin.
var DripBids = WhileBidding(func(round uint64, r *model.Report) {
	r.Bids = &model.Bids{}
	for k := range min(int(round)+1, r.Movable) {
		r.Bids.Offers = append(r.Bids.Offers, atBoundary(r, 1, float64(k)))
	}
	NeverConverged(round, r)
})

// DripLines watches one more of the region's lines with each step, in the place of those
// that it should. It says that nothing flows on them.
func DripLines(lines []int) Misreport {
	return WhileBidding(func(round uint64, r *model.Report) {
		buses, shown := len(r.BaseMW)-len(r.Monitored), lines[:min(int(round)+1, len(lines))]
		blank := func(list []float64) []float64 { return append(list[:buses], make([]float64, len(shown))...) }
		r.Monitored, r.BaseMW, r.Support = nil, blank(r.BaseMW), nil
		for _, line := range shown {
			r.Monitored = append(r.Monitored, model.Limit{Branch: line, LowMW: -100, HighMW: 100})
		}
		for _, list := range [][]model.Bid{r.Bids.Offers, r.Bids.Aggregates} {
			for k := range list {
				list[k].ShiftFactors = blank(list[k].ShiftFactors)
			}
		}
		NeverConverged(round, r)
	})
}

// Outlandish bids so many offers of its own making, or as many as it may if count is
// 0. Each starts as an ordinary one, and spoil changes it. The first is number 0.
func Outlandish(count int, spoil func(k int, b *model.Bid)) Misreport {
	return WhileBidding(func(_ uint64, r *model.Report) {
		r.Bids = &model.Bids{}
		for k := 0; k < count || count == 0 && k < r.Movable; k++ {
			b := atBoundary(r, 10, 20)
			spoil(k, &b)
			r.Bids.Offers = append(r.Bids.Offers, b)
		}
	})
}

// Bait has a block so cheap that it is always taken, so that no round can be the
// last. The region says that it has converged, and so does not look like the cause.
var Bait = WhileBidding(func(round uint64, r *model.Report) {
	if r.Movable > 0 {
		r.Bids.Offers = r.Bids.Offers[:min(len(r.Bids.Offers), r.Movable-1)]
		r.Bids.Aggregates = []model.Bid{atBoundary(r, 0.001, -1e4)}
	}
	AlwaysConverged(round, r)
})

// Defect stops bidding after the opening, as any region may, since the values of an
// ADMM report are free to change. It then churns.
func Defect(round uint64, r *model.Report) {
	if round > 0 && r.Disclosure == nil {
		r.Bids = nil
		Churn(round, r)
	}
}

// BidRegardless sends bids whatever the pool has chosen, and whatever the leader has asked.
func BidRegardless(_ uint64, r *model.Report) {
	if r.Bids == nil && r.Disclosure == nil {
		r.Bids, r.Slopes = &model.Bids{}, nil
	}
}

// fitted is the slice to show an honest optimiser in the place of one that answers
// an altered report. It prices the optimiser's own lines, and takes its own bids.
func fitted(slice *model.Slice, sent, own *model.Report) *model.Slice {
	if sent == nil || own == nil || len(sent.Monitored) != len(slice.LineShadows) {
		return slice
	}
	shown := *slice
	shown.LineShadows, shown.TakenMW = nil, nil
	for _, line := range own.Monitored {
		shadow := 0.0
		if i := slices.IndexFunc(sent.Monitored, func(l model.Limit) bool { return l.Branch == line.Branch }); i >= 0 {
			shadow = slice.LineShadows[i]
		}
		shown.LineShadows = append(shown.LineShadows, shadow)
	}
	if own.Bids != nil {
		shown.TakenMW = make([]float64, len(own.Bids.Offers)+len(own.Bids.Aggregates))
		copy(shown.TakenMW, slice.TakenMW)
	}
	return &shown
}
