package market

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// curtail finds the share by which each island's held exchanges give way. It works
// in a fixed order, so that every processor gets the same bits.
func (m *Problem) curtail() {
	if !model.Curtails(m.Penalties) || m.AnyReport(func(r *model.Report) bool { return len(r.Exports) == 0 && len(r.BaseMW) > 0 }) ||
		!slices.ContainsFunc(m.In, func(in model.Input) bool { return in.StandIn != nil }) {
		return
	}
	islands, links := make([]totals, len(m.Roots)), m.HVDC(nil, nil)
	m.exports(links, func(in *model.Input, island int, s model.Span) {
		t := &islands[island]
		t.leastMW, t.mostMW = t.leastMW+s.LeastMW, t.mostMW+s.MostMW
		if in.StandIn != nil {
			t.heldExportMW, t.heldImportMW = t.heldExportMW+max(s.LeastMW, 0), t.heldImportMW+max(-s.MostMW, 0)
		}
	})
	for island, weightMW := range m.lossWeightsMW() {
		if weightMW > 0 { // its losses give way, so it can always balance
			islands[island].leastMW, islands[island].mostMW = -model.MaxUnitMW, model.MaxUnitMW
		}
	}
	shares := make([]float64, len(m.Roots))
	for _, g := range m.linkedGroups() {
		m.help(g, islands, shares)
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
			copy(m.Buses(m.curtailedMW, i), in.StandIn.Curtailed(m.SharesOf(i), links[i]))
		}
	}
}

// totals are what an island can export in all, and what its held regions do.
type totals struct{ leastMW, mostMW, heldExportMW, heldImportMW float64 }

// signs are those of a share: for a held import, and for a held export.
var signs = [2]float64{-1, 1}

// needMW is how far the island is from a balance, in the direction of a share with this sign. Below 0 it is room to help others.
func (t *totals) needMW(sign float64) float64 {
	if sign > 0 {
		return t.leastMW
	}
	return -t.mostMW
}

func (t *totals) heldMW(sign float64) float64 {
	if sign > 0 {
		return t.heldExportMW
	}
	return t.heldImportMW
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
func (m *Problem) BoundsMW(i int, links model.HVDC) []float64 {
	if s := m.In[i].StandIn; s != nil {
		return s.BoundsMW(m.SharesOf(i), links)
	}
	return m.Equivalents[i].BoundsMW(m.SharesOf(i), m.In[i].Report.Exports, links)
}

// Exports calls do with what each piece of each region can export to its island, HVDC links aside. Every
// report must have its Exports.
func (m *Problem) Exports(do func(in *model.Input, island int, s model.Span)) {
	m.exports(make([]model.HVDC, len(m.In)), do)
}

// exports is Exports with some links for each input, at their LeastMW.
func (m *Problem) exports(links []model.HVDC, do func(in *model.Input, island int, s model.Span)) {
	for i := range m.In {
		in := &m.In[i]
		var spans []model.Span
		if in.StandIn != nil {
			spans = in.Ward().Exchanges(m.HeldMW(i))
		} else {
			spans = in.Report.Exports
		}
		spans = links[i].Widen(in.Ward(), spans)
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
	return m.In[i].Report.Scheduled(s)[:len(s.Prices)]
}
