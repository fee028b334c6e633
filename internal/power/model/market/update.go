package market

import (
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// Cut cuts a point into slices.
func (m *Problem) Cut(p *Point, signals model.Signals) *model.Update {
	u, net, pricing := &model.Update{Slices: make([]model.Slice, len(m.In))}, m.Net(p.Multipliers), m.Pricing(p)
	for i, e := range m.Equivalents {
		u.Slices[i] = model.Slice{Prices: dense.Copy(m.Buses(p.Prices, i)), Angles: dense.Copy(m.Buses(p.Angles, i)),
			TieShadows: dense.Copy(make([]float64, len(e.Ties))), LineShadows: dense.Copy(m.Lines(net, i)),
			TakenMW: dense.Copy(m.Taken(p.TakenMW, i)), Curtail: m.SharesOf(i), Ruling: m.Ruling(i), Pricing: pricing[i], Signals: signals}
		u.Slices[i].FinePrices, u.Slices[i].FineAngles = dense.Copy(m.Buses(p.FinePrices, i)), dense.Copy(m.Buses(p.FineAngles, i))
	}
	for i, links := range m.HVDC(p, nil) {
		u.Slices[i].HVDC = links
	}
	m.TellLosses(u, p, nil)
	if signals.Closing {
		m.tellLossParts(u)
	}
	for k := range m.Ties {
		for _, end := range m.Ties[k].Ends {
			u.Slices[end.Input].TieShadows[end.Index] = net[len(m.Roots)+k]
		}
	}
	return u
}

// Request asks the regions to disclose their data.
func (m *Problem) Request() *model.Update {
	return m.Cut(m.NewPoint(), model.Signals{SlopeScale: model.ColdSlopeScale, Disclose: true})
}

// CentralSignals are those of a central solve.
func (m *Problem) CentralSignals() model.Signals {
	return model.Signals{Closing: true, Disclose: true,
		SlopeScale: model.ColdSlopeScale, RelaxationMW: m.RelaxationMW, LineCap: m.LinePriceCap}
}
