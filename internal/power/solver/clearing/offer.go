package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// An offer is a bid, or one row of the slopes of a region that does not bid, which
// is a bid without ends.
type offer struct {
	index, input int
	shiftFactors []float64       // without leading zeros
	link         *market.LinkBid // if it is the leader's, which has no shiftFactors
	uses         market.Uses
	price        float64 // of a bid
	twin         int     // 0, or how many places back there is an offer with the same shift factors
	// Most passes over the offers need only the rest.
	ramp
	restedAt float64 // its column's travel, when its lift was last exact
	resting  bool
	marginal bool
	listed   bool
	inPlant  bool
	column   *column // which twins share
	nextTwin *offer  // in that column
}

// A ramp says how much of an offer is taken at a price.
type ramp struct {
	slope         float64 // MW for each $/MWh
	lowMW, highMW float64
	// lift is its price less its Bid.Price. It is kept as a difference, and moved by
	// differences, since a flat offer's whole range spans only the last digits of a price.
	lift, move float64
}

func rampOf(b *model.Bid) ramp { return ramp{slope: 1 / b.Rise, lowMW: b.LowMW, highMW: b.HighMW} }

// offerOf describes the bid that has some index among all, and comes from some input.
func offerOf(m *market.Problem, index, input int) offer {
	if k := index - m.FirstBid[len(m.In)]; k >= 0 {
		b := &m.LinkBids[k]
		return offer{index: index, input: input, link: b, price: b.Price, ramp: rampOf(&b.Bid)}
	}
	bids, k := m.In[input].Bids(), index-m.FirstBid[input]
	b := bids.At(k)
	o := offer{index: index, input: input, shiftFactors: b.ShiftFactors, uses: m.UsesOf(index), price: b.Price, ramp: rampOf(b)}
	if b.Twin > 0 && b.Twin <= k && dense.SameList(b.ShiftFactors, bids.At(k-b.Twin).ShiftFactors) {
		o.twin = b.Twin
	}
	return o
}

func offersOf(m *market.Problem) []offer {
	offers := make([]offer, m.FirstBid[len(m.In)], m.BidCount())
	eachInput(m, func(i int) {
		for k := m.FirstBid[i]; k < m.FirstBid[i+1]; k++ {
			offers[k] = offerOf(m, k, i)
		}
	})
	for k := range m.LinkBids {
		offers = append(offers, offerOf(m, len(offers), m.LinkBids[k].Input))
	}
	for i := range m.In {
		for _, v := range m.In[i].Slopes() {
			endless := ramp{slope: 1, lowMW: math.Inf(-1), highMW: math.Inf(1)}
			offers = append(offers, offer{index: len(offers), input: i, shiftFactors: v, ramp: endless})
		}
	}
	return offers
}

// eachInput is for calls that read each of a region's bids. They run side by side.
func eachInput(m *market.Problem, do func(i int)) {
	dense.InRuns(len(m.In), 1+2*offerNs*m.BidCount()/max(1, len(m.In)), func(from, to int) {
		for i := from; i < to; i++ {
			do(i)
		}
	})
}

func (o *offer) isLink() bool { return o.link != nil }

func (o *offer) hasEffects() bool { return o.column.listed }

func (o *offer) isResting() bool { return o.resting }

func (o *ramp) takenMW() float64 { return o.takenAt(o.lift) }

func (o *ramp) takenAt(lift float64) float64 { return clip(o.slope*lift, o.lowMW, o.highMW) }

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
func (o *ramp) inside() bool { return o.insideAt(o.lift) }

func (o *ramp) insideAt(lift float64) bool {
	mw := o.slope * lift
	return (mw-o.lowMW)*(o.highMW-mw) > 0
}

// moveToMargin is how an offer's price must move before more or less of it is taken.
func (o *ramp) moveToMargin() float64 {
	mw := o.slope * o.lift
	return (clip(mw, o.lowMW, o.highMW) - mw) / o.slope
}

// gap is the size of that move.
func (o *offer) gap() float64 {
	if o.resting {
		return math.Abs(o.wakesAt() - o.column.travel)
	}
	return math.Abs(o.moveToMargin())
}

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
