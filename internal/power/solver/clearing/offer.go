package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// An offer is a bid, or one row of the slopes of a region that does not bid, which
// is a bid without ends.
type offer struct {
	input        int
	shiftFactors []float64       // without leading zeros
	link         *market.LinkBid // if it is the leader's, which has no shiftFactors
	uses         market.Uses
	price        float64 // of a bid
	twin         int     // 0, or how many places back there is an offer with the same shift factors
	// Most passes over the offers need only the rest.
	slope         float64 // MW for each $/MWh
	lowMW, highMW float64
	// lift is its price less its Bid.Price. It is kept as a difference, and moved by
	// differences, since a flat offer's whole range spans only the last digits of a price.
	lift, move float64
	marginal   bool
	listed     bool
	inPlant    bool
	column     *column // which twins share
	nextTwin   *offer  // in that column
}

func offersOf(m *market.Problem) []offer {
	offers := make([]offer, 0, m.BidCount())
	for i, in := range m.In {
		for k := range in.Bids().Count() {
			b := in.Bids().At(k)
			offers = append(offers, offer{input: i, shiftFactors: b.ShiftFactors, uses: m.UsesOf(len(offers)), price: b.Price, slope: 1 / b.Rise, lowMW: b.LowMW, highMW: b.HighMW})
			if b.Twin > 0 && b.Twin <= k && sameList(b.ShiftFactors, in.Bids().At(k-b.Twin).ShiftFactors) {
				offers[len(offers)-1].twin = b.Twin
			}
		}
	}
	for k := range m.LinkBids {
		b := &m.LinkBids[k]
		offers = append(offers, offer{input: b.Input, link: b, price: b.Price, slope: 1 / b.Rise, lowMW: b.LowMW, highMW: b.HighMW})
	}
	for i := range m.In {
		for _, v := range m.In[i].Slopes() {
			offers = append(offers, offer{input: i, shiftFactors: v, slope: 1, lowMW: math.Inf(-1), highMW: math.Inf(1)})
		}
	}
	return offers
}

// sameList reports whether two lists are one in memory.
func sameList(a, b []float64) bool { return len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] }

func (o *offer) isLink() bool { return o.link != nil }

func (o *offer) isListed() bool { return o.listed }

func (o *offer) takenMW() float64 { return o.takenAt(o.lift) }

func (o *offer) takenAt(lift float64) float64 { return clip(o.slope*lift, o.lowMW, o.highMW) }

// clip is several times faster than min and max, which mind the sign of a zero.
func clip(x, low, high float64) float64 {
	if x <= low {
		return low
	}
	if x >= high {
		return high
	}
	return x
}

// inside takes one product in place of two comparisons, since no processor can foresee which end an offer is at.
func (o *offer) inside() bool { return o.insideAt(o.lift) }

func (o *offer) insideAt(lift float64) bool {
	mw := o.slope * lift
	return (mw-o.lowMW)*(o.highMW-mw) > 0
}

// moveToMargin is how an offer's price must move before more or less of it is taken.
func (o *offer) moveToMargin() float64 {
	mw := o.slope * o.lift
	return (clip(mw, o.lowMW, o.highMW) - mw) / o.slope
}

func (o *offer) gap() float64 { return math.Abs(o.moveToMargin()) }

func meanFactors(offers []offer) (mean int) {
	for k := range offers {
		mean += len(offers[k].shiftFactors)
	}
	return mean / max(1, len(offers))
}

// sift has pick sort runs of some offers into two lists, side by side, and joins those.
func sift(offers []*offer, pick func(run []*offer) (first, second []*offer)) (first, second []*offer) {
	if len(offers) < siftedAlone {
		return pick(offers)
	}
	for _, lists := range dense.MapRuns(len(offers), glanceNs, func(from, to int) (lists [2][]*offer) {
		lists[0], lists[1] = pick(offers[from:to])
		return lists
	}) {
		first, second = append(first, lists[0]...), append(second, lists[1]...)
	}
	return first, second
}
