package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model/market"
)

// Multipliers alone are a poor start where offers are flat: the least change of price throws each marginal one to an end, and
// the flows are then out by thousands of MW. So an auction's easier markets begin about what the last round took.

// A memory is what the last round took of each region's offers. Within an interval those lists only grow.
type memory struct {
	interval uint64
	takenMW  map[int][]float64 // by region
}

// Remember keeps what a point takes of the offers, for the later rounds of its interval.
func (s *ShiftFactors) Remember(m *market.Problem, p *market.Point) {
	s.last = memory{takenMW: make(map[int][]float64, len(m.In))}
	for i := range m.In {
		if bids := m.In[i].Bids(); bids != nil {
			s.last.interval, s.last.takenMW[m.In[i].Region] = m.In[i].Interval, slices.Clone(m.Taken(p.TakenMW, i)[:len(bids.Offers)])
		}
	}
}

// recall has the auction's point take what the last round did, of the offers that are near enough to their prices for that.
// In a new interval that is nothing, since bids start from the last outputs. The losses then follow from the flows.
func (a *auction) recall() {
	m, last, takenMW := a.problem, a.factors.last, a.point.TakenMW
	for i := range m.In {
		if m.In[i].Bids() == nil {
			continue
		}
		lastMW := make([]float64, len(m.In[i].Bids().Offers))
		if m.In[i].Interval == last.interval {
			copy(lastMW, last.takenMW[m.In[i].Region])
		}
		for k, mw := range lastMW {
			o := &a.offers[m.FirstBid[i]+k]
			mw = clip(mw, o.lowMW, o.highMW)
			if o.inPlant || math.Abs(o.lift-mw/o.slope) < ordinaryWidth {
				takenMW[o.index] = mw
			}
		}
	}
	if len(m.Lossy) > 0 {
		m.Flow(a.point)
		for n, x := range m.Lossy {
			m.LossBids(takenMW)[n] += m.FlowMW(a.point, x.Row) - m.Rows[x.Row].HighMW
		}
	}
}
