// Package market turns outcomes into the tables that market users expect.
//
// The model is lossless, so a price is Energy + Congestion. Energy is the
// pool's load-weighted mean price, and Congestion is positive where a bus is
// dearer than that.
package market

import (
	"math"

	"tieline.dev/tieline/internal/protocol"
)

// A State says how a dispatch relates to an interval in which it is in force.
type State string

const (
	None        State = "none"         // no dispatch has been saved yet
	Fresh       State = "fresh"        // it is the interval's own, by every region, on the interval's own inputs
	Stale       State = "stale"        // it is the interval's own, by every region, but some had only older inputs
	Partial     State = "partial"      // it is the interval's own, with regions absent
	CarriedOver State = "carried_over" // the interval was refused
)

// StateAfter labels the dispatch that is in force after o, which may be nil
// but must not be a summary.
func StateAfter(o *protocol.Outcome) State {
	switch inForce, _ := o.InForce(); {
	case inForce == 0:
		return None
	case !o.Saved():
		return CarriedOver
	case len(o.Head.Absent) > 0:
		return Partial
	case len(OutdatedIn(o).Stale.Regions) > 0:
		return Stale
	}
	return Fresh
}

// Totals sum up one region, or the whole pool.
type Totals struct {
	GenerationMW    float64 `json:"generation_mw"`
	LoadMW          float64 `json:"load_mw"` // served or not
	NetExportMW     float64 `json:"net_export_mw"`
	CostPerH        float64 `json:"cost"`
	LoadPaymentPerH float64 `json:"load_payment"`
	GenRevenuePerH  float64 `json:"generator_revenue"`
	MinLMP          float64 `json:"min_lmp"`
	MeanLMP         float64 `json:"mean_lmp"` // weighted by the load that is served, if there is any
	MaxLMP          float64 `json:"max_lmp"`
	Constraints     int     `json:"constraints"`
	ShortageMW      float64 `json:"shortage_mw"`
	SurplusMW       float64 `json:"surplus_mw"`
	OverloadMW      float64 `json:"overload_mw"`
}

// Sum adds up some parts of a dispatch.
func Sum(parts ...protocol.Part) Totals {
	var t Totals
	buses, priceSum := 0, 0.0
	for i := range parts {
		out := &parts[i].Outputs
		t.add(&parts[i])
		for _, p := range out.Prices {
			if buses == 0 {
				t.MinLMP, t.MaxLMP = p.LMP, p.LMP
			}
			t.MinLMP, t.MaxLMP = min(t.MinLMP, p.LMP), max(t.MaxLMP, p.LMP)
			buses, priceSum = buses+1, priceSum+p.LMP
		}
	}
	// Under a megawatt, the rounding of the payment would show in the price.
	servedMW := t.LoadMW - t.ShortageMW
	if servedMW >= 1 {
		t.MeanLMP = t.LoadPaymentPerH / servedMW
	} else if buses > 0 {
		t.MeanLMP = priceSum / float64(buses)
	}
	t.NetExportMW = t.GenerationMW - t.SurplusMW - servedMW
	for _, v := range []*float64{&t.GenerationMW, &t.LoadMW, &t.NetExportMW, &t.MeanLMP, &t.ShortageMW, &t.SurplusMW, &t.OverloadMW} {
		*v = round(*v, 1e6)
	}
	for _, v := range []*float64{&t.CostPerH, &t.LoadPaymentPerH, &t.GenRevenuePerH} {
		*v = round(*v, 1e4)
	}
	return t
}

func (t *Totals) add(part *protocol.Part) {
	out := &part.Outputs
	for _, g := range out.Gens {
		t.GenerationMW += g.MW
	}
	for _, v := range out.Shortages {
		t.ShortageMW += v.MW
	}
	for _, v := range out.Surpluses {
		t.SurplusMW += v.MW
	}
	for _, v := range part.Curtailed {
		t.ShortageMW += max(v.MW, 0)
		t.SurplusMW += max(-v.MW, 0)
	}
	for _, v := range part.Overloads {
		t.OverloadMW += v.MW
	}
	t.LoadMW += out.LoadMW
	t.CostPerH += out.CostPerH
	t.LoadPaymentPerH += out.LoadPaymentPerH
	t.GenRevenuePerH += out.GenRevenuePerH
	t.Constraints += len(out.Constraints)
}

// round drops the noise that adding decimals in binary leaves behind. Adding
// zero drops the sign of a zero.
func round(x, steps float64) float64 { return math.Round(x*steps)/steps + 0 }
