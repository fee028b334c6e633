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
	rows     int
	takenMW  map[int][]float64      // by region
	brinks   map[market.RowKey]bool // see brink.go
}

// Remember keeps what a point takes of the offers, for the later rounds of its interval, and its brinks. Its supplies must be up to date.
func (s *ShiftFactors) Remember(m *market.Problem, p *market.Point) {
	s.last = memory{rows: len(m.Rows), takenMW: make(map[int][]float64, len(m.In)), brinks: brinkRows(m, p)}
	for i := range m.In {
		if bids := m.In[i].Bids(); bids != nil {
			s.last.interval, s.last.takenMW[m.In[i].Region] = m.In[i].Interval, slices.Clone(m.Taken(p.TakenMW, i)[:len(bids.Offers)])
		}
	}
}

// lastMW is what the last round took of an input's offers. In a new interval that is nothing, since bids start from the last outputs.
func (a *auction) lastMW(input int) []float64 {
	in, last := &a.problem.In[input], &a.factors.last
	if in.Bids() == nil {
		return nil
	}
	lastMW := make([]float64, len(in.Bids().Offers))
	if in.Interval == last.interval {
		copy(lastMW, last.takenMW[in.Region])
	}
	return lastMW
}

// newlyWanted counts the offers that the last round did not have, and that its multipliers move. That is known only within an interval.
func (a *auction) newlyWanted() (count int, known bool) {
	m, last := a.problem, &a.factors.last
	if last.takenMW == nil || m.In[0].Interval != last.interval {
		return 0, false
	}
	a.noteTaken()
	for i := range m.In {
		if bids := m.In[i].Bids(); bids != nil {
			for k, mw := range m.Taken(a.point.TakenMW, i)[:len(bids.Offers)] {
				if k >= len(last.takenMW[m.In[i].Region]) && mw != 0 {
					count++
				}
			}
		}
	}
	return count, true
}

// recall has the auction's point take that much of the offers that are near enough to their prices. The losses then follow from the flows.
func (a *auction) recall() {
	m, takenMW := a.problem, a.point.TakenMW
	for i := range m.In {
		for k, mw := range a.lastMW(i) {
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
