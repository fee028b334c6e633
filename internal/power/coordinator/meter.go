package coordinator

import (
	"math"
	"time"

	"tieline.dev/tieline/internal/power/model/market"
)

// Worked is about how long all the solver's calls so far would have taken on one core. It
// depends only on what they were given.
func (s *Solver) Worked() time.Duration { return s.gauge().Spent }

func (s *Solver) gauge() *market.Meter {
	if s.meter == nil {
		s.meter = market.NewMeter()
	}
	return s.meter
}

// allow lets the call that begins now use one part in so many of the time that is left.
func (s *Solver) allow(parts time.Duration) {
	g := s.gauge()
	if g.Limit = math.MaxInt64; s.TimeLeft > 0 {
		g.Limit = g.Spent + s.TimeLeft/parts
	}
}

// numbers is the size of the market.
func numbers(m *market.Problem) int64 {
	count := 4 * len(m.Edges)
	for j := range m.Rows {
		count += 4 + len(m.Rows[j].Terms)
	}
	for i := range m.In {
		if r := m.In[i].Report; r != nil {
			count += (r.Bids.Count() + len(r.Slopes)/2) * len(r.BaseMW)
		}
	}
	return int64(count)
}

// disclosedBuses counts the buses of the regions that have disclosed their data.
func disclosedBuses(m *market.Problem) (count int64) {
	for _, in := range m.In {
		if in.Report != nil && in.Report.Disclosure != nil {
			count += int64(len(in.Report.Disclosure.Buses))
		}
	}
	return count
}
