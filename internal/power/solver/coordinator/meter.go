package coordinator

import "tieline.dev/tieline/internal/power/model/market"

// numbers is the size of the market.
func numbers(m *market.Problem) int64 {
	count := 4 * len(m.Edges)
	for j := range m.Rows {
		count += 4 + len(m.Rows[j].Terms)
		if s := m.Rows[j].Sum; s != nil {
			for _, part := range s.Rows {
				count += len(m.Rows[part].Terms)
			}
		}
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
