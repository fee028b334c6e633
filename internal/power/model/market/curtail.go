package market

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// curtail finds the share by which each island's held exchanges give way. It uses sums and one
// quotient, in a fixed order, so that every processor gets the same bits.
func (m *Problem) curtail() {
	if !model.Curtails(m.Penalties) || m.AnyReport(func(r *model.Report) bool { return len(r.Exports) == 0 && len(r.BaseMW) > 0 }) ||
		!slices.ContainsFunc(m.In, func(in model.Input) bool { return in.StandIn != nil }) {
		return
	}
	type totals struct{ leastMW, mostMW, heldExportMW, heldImportMW float64 }
	islands := make([]totals, len(m.Roots))
	m.Exports(func(in *model.Input, island int, s model.Span) {
		t := &islands[island]
		t.leastMW, t.mostMW = t.leastMW+s.LeastMW, t.mostMW+s.MostMW
		if in.StandIn != nil {
			t.heldExportMW, t.heldImportMW = t.heldExportMW+max(s.LeastMW, 0), t.heldImportMW+max(-s.MostMW, 0)
		}
	})
	shares := make([]float64, len(m.Roots))
	for island, t := range islands {
		// The share leaves the island's relaxation unused, so that nothing fits exactly: see model/relaxation.go.
		switch relaxationMW := m.Rows[island].HighMW; {
		case m.SurplusPrice > 0 && t.leastMW > relaxationMW && t.heldExportMW > 0:
			shares[island] = min(t.leastMW/t.heldExportMW, 1)
		case m.ShortagePrice > 0 && t.mostMW < -relaxationMW && t.heldImportMW > 0:
			shares[island] = max(t.mostMW/t.heldImportMW, -1)
		}
	}
	if dense.Within(0, shares...) {
		return
	}
	m.curtailShares, m.curtailedMW = make([]float64, len(m.Island)), make([]float64, len(m.Island))
	for bus, island := range m.Island {
		m.curtailShares[bus] = shares[island]
	}
	for i, in := range m.In {
		if in.StandIn != nil {
			copy(m.Buses(m.curtailedMW, i), in.StandIn.Curtailed(m.SharesOf(i)))
		}
	}
}

// SharesOf returns the shares that region i is told, which is none if all are 0.
func (m *Problem) SharesOf(i int) []float64 {
	if m.curtailShares == nil || dense.Within(0, m.Buses(m.curtailShares, i)...) {
		return nil
	}
	return dense.Copy(m.Buses(m.curtailShares, i))
}

// HeldMW returns what the absent region i injects at each boundary bus.
func (m *Problem) HeldMW(i int) []float64 {
	if m.curtailedMW == nil {
		return m.In[i].StandIn.InjectionsMW
	}
	return m.Buses(m.curtailedMW, i)
}

// BoundsMW is what region i adds to its islands' sums of bounds: see model/curtail.go.
func (m *Problem) BoundsMW(i int) []float64 {
	if s := m.In[i].StandIn; s != nil {
		return s.BoundsMW(m.SharesOf(i))
	}
	return m.Equivalents[i].BoundsMW(m.SharesOf(i), m.In[i].Report.Exports)
}

// Exports calls do with what each piece of each region can export to its island. Every
// report must have its Exports.
func (m *Problem) Exports(do func(in *model.Input, island int, s model.Span)) {
	for i := range m.In {
		in := &m.In[i]
		var spans []model.Span
		if in.StandIn != nil {
			spans = in.Ward().Exchanges(m.HeldMW(i))
		} else {
			spans = in.Report.Exports
		}
		_, first := in.Ward().Pieces()
		for piece, bus := range first {
			do(in, m.Island[m.Start[i]+bus], spans[piece])
		}
	}
}

// InjectionsMW is what an update that fits has region i inject at each of its boundary buses.
func (m *Problem) InjectionsMW(i int, s *model.Slice) []float64 {
	switch {
	case m.In[i].StandIn != nil:
		return m.HeldMW(i)
	case s.Schedule != nil:
		return s.Schedule.InjectionsMW
	}
	return m.In[i].Report.At(model.Offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil)[:len(s.Prices)]
}
