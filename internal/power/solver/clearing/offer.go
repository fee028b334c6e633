package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/model/market"
)

// An offer is a bid, or one row of the slopes of a region that does not bid, which
// is a bid without ends.
type offer struct {
	input         int
	shiftFactors  []float64       // without leading zeros
	link          *market.LinkBid // if it is an HVDC link's, which has no shiftFactors
	price         float64         // of a bid
	slope         float64         // MW for each $/MWh
	lowMW, highMW float64
	// lift is its price less its Bid.Price. It is kept as a difference, and moved by
	// differences, since a flat offer's whole range spans only the last digits of a price.
	lift, move float64
	marginal   bool
	listed     bool
	column     []float64 // if listed: each active row's flow for each MW taken
}

func offersOf(m *market.Problem) []offer {
	offers := make([]offer, 0, m.BidCount())
	for i, in := range m.In {
		for k := range in.Bids().Count() {
			b := in.Bids().At(k)
			offers = append(offers, offer{input: i, shiftFactors: b.ShiftFactors, price: b.Price, slope: 1 / b.Rise, lowMW: b.LowMW, highMW: b.HighMW})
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

func (o *offer) takenMW() float64 { return min(max(o.slope*o.lift, o.lowMW), o.highMW) }

func (o *offer) inside() bool { mw := o.slope * o.lift; return mw > o.lowMW && mw < o.highMW }

// gap is how far an offer's price must move before more or less of it is taken.
func (o *offer) gap() float64 {
	return max(0, o.lowMW/o.slope-o.lift, o.lift-o.highMW/o.slope)
}
