package market

import (
	"math"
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
	islands, links := make([]totals, len(m.Roots)), m.HVDC(nil, nil)
	m.exports(links, func(in *model.Input, island int, s model.Span) {
		t := &islands[island]
		t.leastMW, t.mostMW = t.leastMW+s.LeastMW, t.mostMW+s.MostMW
		if in.StandIn != nil {
			t.heldExportMW, t.heldImportMW = t.heldExportMW+max(s.LeastMW, 0), t.heldImportMW+max(-s.MostMW, 0)
		}
	})
	helpsMW := m.callOnLinks(islands)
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
	m.pinLinks(helpsMW, shares)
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

// islandsMW is what each MW of a link adds to the island at each of its ends. If those are one, the first has it all.
func (m *Problem) islandsMW(l *Link) (islands [2]int, perMW [2]float64) {
	islands = [2]int{m.Island[l.At[0]], m.Island[l.At[1]]}
	if islands[0] == islands[1] {
		return islands, [2]float64{-l.Loss1, 0}
	}
	return islands, [2]float64{-1, 1 - l.Loss1}
}

// callOnLinks moves each link in turn from its LeastMW, as far as that helps an island which cannot balance, and the
// island at its other end has room. It updates the totals, and returns where it has left the links.
func (m *Problem) callOnLinks(all []totals) (helpsMW []float64) {
	for k := range m.Links {
		l := &m.Links[k]
		helpsMW = append(helpsMW, l.LeastMW())
		if l.MinMW == l.MaxMW {
			continue
		}
		islands, perMW := m.islandsMW(l)
		fallMW, riseMW, wantedMW := l.MinMW-l.LeastMW(), l.MaxMW-l.LeastMW(), 0.0
		for side, factor := range perMW {
			if factor == 0 {
				continue
			}
			// Between these two moves the island can balance. No move may leave it worse off.
			a, b := -all[islands[side]].leastMW/factor, -all[islands[side]].mostMW/factor
			fallMW, riseMW = max(fallMW, min(a, b, 0)), min(riseMW, max(a, b, 0))
			if needMW := min(max(0, min(a, b)), max(a, b)); math.Abs(needMW) > math.Abs(wantedMW) {
				wantedMW = needMW
			}
		}
		moveMW := min(max(wantedMW, fallMW), riseMW)
		helpsMW[k] = min(max(helpsMW[k]+moveMW, l.MinMW), l.MaxMW)
		for side, factor := range perMW {
			all[islands[side]].leastMW += float64(factor * moveMW)
			all[islands[side]].mostMW += float64(factor * moveMW)
		}
	}
	return helpsMW
}

// pinLinks holds each link that bears on the balance of a curtailed island where it helps.
func (m *Problem) pinLinks(helpsMW, shares []float64) {
	for k := range m.Links {
		l := &m.Links[k]
		if islands, perMW := m.islandsMW(l); l.InService && perMW[0] != 0 && (shares[islands[0]] != 0 || shares[islands[1]] != 0) {
			l.MinMW, l.MaxMW = helpsMW[k], helpsMW[k]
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
	return m.In[i].Report.At(model.Offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil)[:len(s.Prices)]
}
