package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/model/market"
)

// Where limits depend on one another, their relaxations decide the prices. One limit is then left with watts of room, or an offer is
// marginal by watts. A barrier cannot see watts. It ends halfway between the prices that such a brink allows, and the auction takes a step
// for each. But the brinks hardly change from round to round. So a barrier eases the last round's by an amount that it can see, and
// then ends on the same side of them. A wrong guess costs the step that it was meant to spare.
const (
	brinkMW, brinkPrice = 1e-3, 1e-5
	easedMW             = 0.1
)

// brinkRows returns the limits that a point leaves all but full, and without a price.
func brinkRows(m *market.Problem, p *market.Point) map[market.RowKey]bool {
	rows, flowsMW := map[market.RowKey]bool{}, m.FlowsMW(p)
	for j := len(m.Roots); j < len(m.Rows); j++ {
		if r := &m.Rows[j]; p.Multipliers[j] == 0 && !m.HasEntry(j) && min(r.HighMW-flowsMW[j], flowsMW[j]-r.LowMW) < brinkMW {
			rows[r.Key] = true
		}
	}
	return rows
}

// A brink is an offer that the last round left marginal, though all but at one of its ends.
type brink struct {
	index int
	atLow bool
}

// findBrinks is for an auction that is still at the last round's multipliers.
func (a *auction) findBrinks() (brinks []brink) {
	if a.factors.last.takenMW == nil {
		return nil
	}
	for i := range a.problem.In {
		for k, mw := range a.lastMW(i) {
			o := &a.offers[a.problem.FirstBid[i]+k]
			if len(o.shiftFactors) == 0 || !(math.Abs(o.lift-mw/o.slope) < brinkPrice) {
				continue
			}
			aboveMW, belowMW := mw-o.lowMW, o.highMW-mw
			if (aboveMW < brinkMW) == (belowMW < brinkMW) {
				continue
			}
			if mw == 0 || min(aboveMW, belowMW) > 0 { // a new interval's bids start from outputs that have had their watts taken back
				brinks = append(brinks, brink{o.index, aboveMW < brinkMW})
			}
		}
	}
	return brinks
}

// ease widens the barrier's own copies of some offers, and marks the rows that newLimit is to widen.
func (b *barrier) ease(offers []brink, rows map[market.RowKey]bool) {
	for _, x := range offers {
		if o := &b.offers[x.index]; x.atLow {
			o.lowMW -= easedMW
		} else {
			o.highMW += easedMW
		}
	}
	b.eased = make([]bool, len(b.problem.Rows))
	for j := range b.eased {
		b.eased[j] = rows[b.problem.Rows[j].Key]
	}
}
