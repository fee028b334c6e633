// Package tables turns outcomes into the tables that market users expect.
//
// The model is lossless, so a price is Energy + Congestion. Energy is the
// load-weighted mean price of the pool, and Congestion is positive where a bus is
// dearer than that.
package tables

import (
	"cmp"
	"math"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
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
func StateAfter(o *signed.Outcome) State {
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
	GenerationMW float64  `json:"generation_mw"`
	LoadMW       float64  `json:"load_mw"`              // served or not
	NetExportMW  float64  `json:"net_export_mw"`        // with what HVDC links lose
	LossMW       float64  `json:"loss_mw,omitempty"`    // that the buses take
	StoredMWh    *float64 `json:"stored_mwh,omitempty"` // nil if no store has an energy
	// HeadroomMW is by the regions' own word. An absent one has none, since no dispatch can call on it.
	// Only SumUnder gives it.
	HeadroomMW float64 `json:"headroom_mw"`
	// SettlementPerH is what is owed to other regions, and so is 0 for a whole pool.
	SettlementPerH float64 `json:"settlement"`
	CostPerH       float64 `json:"cost"`
	Constraints    int     `json:"constraints"` // binding ratings, pairs and interfaces
	ShortageMW     float64 `json:"shortage_mw"`
	SurplusMW      float64 `json:"surplus_mw"`
	OverloadMW     float64 `json:"overload_mw"`
	Contingencies          // only from SumUnder
	*Prices                // nil if none of the regions has prices
}

// Prices sum up the regions that have them. An undispatched one has none, which is not a price of zero.
type Prices struct {
	LoadPaymentPerH float64 `json:"load_payment"`
	GenRevenuePerH  float64 `json:"generator_revenue"`
	MinLMP          float64 `json:"min_lmp"`
	MeanLMP         float64 `json:"mean_lmp"` // weighted by the load that is served, unless there is none, or that lies beyond all the prices
	MaxLMP          float64 `json:"max_lmp"`
}

// Sum adds up some parts of a dispatch.
func Sum(parts ...dispatch.Part) Totals {
	t := Totals{Prices: sumPrices(parts)}
	for i := range parts {
		t.add(&parts[i])
	}
	t.NetExportMW = t.GenerationMW - t.SurplusMW - (t.LoadMW - t.ShortageMW) - t.LossMW
	for _, v := range []*float64{&t.GenerationMW, &t.LoadMW, &t.NetExportMW, &t.ShortageMW, &t.SurplusMW, &t.OverloadMW, &t.LossMW} {
		*v = round(*v, 1e6)
	}
	t.CostPerH, t.SettlementPerH = model.RoundedPerH(t.CostPerH), model.RoundedPerH(t.SettlementPerH)
	return t
}

// Split divides a bus's price into its parts. Where the dispatch gives none, the energy is the pool's mean price.
func Split(out *model.Outputs, p model.Price, meanLMP float64) (energy, congestion, loss float64) {
	dead, _ := out.DeadBus(p.Bus)
	parts, given := out.PartsAt(cmp.Or(dead.PricedAs, p.Bus))
	if !given {
		parts.Energy = meanLMP
	}
	return parts.Energy, round(p.LMP-parts.Energy-parts.Loss, 1e6), parts.Loss
}

func sumPrices(parts []dispatch.Part) *Prices {
	t := &Prices{MinLMP: math.Inf(1), MaxLMP: math.Inf(-1)}
	buses, priceSum, servedMW := 0, 0.0, 0.0
	for i := range parts {
		out := &parts[i].Outputs
		if len(out.Prices) == 0 {
			continue
		}
		t.LoadPaymentPerH += out.LoadPaymentPerH
		t.GenRevenuePerH += out.GenRevenuePerH
		servedMW += out.LoadMW
		for _, v := range out.Shortages {
			servedMW -= v.MW
		}
		for _, p := range out.Prices {
			t.MinLMP, t.MaxLMP = min(t.MinLMP, p.LMP), max(t.MaxLMP, p.LMP)
			buses, priceSum = buses+1, priceSum+p.LMP
		}
	}
	if buses == 0 {
		return nil
	}
	// Under a megawatt, the rounding of the payment would show in the price.
	t.MeanLMP = round(priceSum/float64(buses), 1e6)
	// Negative loads can take the weighted mean beyond every price, and a dispatch does not say which loads those are.
	const roundingPrice = 0.01
	if weighted := t.LoadPaymentPerH / servedMW; servedMW >= 1 && weighted >= t.MinLMP-roundingPrice && weighted <= t.MaxLMP+roundingPrice {
		t.MeanLMP = min(max(round(weighted, 1e6), t.MinLMP), t.MaxLMP)
	}
	t.LoadPaymentPerH, t.GenRevenuePerH = model.RoundedPerH(t.LoadPaymentPerH), model.RoundedPerH(t.GenRevenuePerH)
	return t
}

func (t *Totals) add(part *dispatch.Part) {
	out := &part.Outputs
	t.LossMW += out.LossMW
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
	for _, l := range part.Listing.HVDC {
		for side, mw := range l.ReliefMW {
			if l.Regions[side] == part.Region {
				t.ShortageMW += max(mw, 0)
				t.SurplusMW += max(-mw, 0)
			}
		}
	}
	for _, v := range part.Overloads {
		t.OverloadMW += v.MW
	}
	for _, s := range part.Listing.Sums {
		t.OverloadMW += s.OverMW
	}
	for _, e := range out.Energies {
		t.StoredMWh = new(round(*cmp.Or(t.StoredMWh, new(0.0))+e.MWh, 1e6))
	}
	t.LoadMW += out.LoadMW
	t.CostPerH += out.CostPerH + part.Listing.HVDC.CostPerH(part.Region)
	t.SettlementPerH += part.Exchanges.SettlementPerH()
	t.Constraints += len(out.Constraints) + len(part.PricedSums())
}

// round drops the noise that adding decimals in binary leaves behind. Adding
// zero drops the sign of a zero.
func round(x, steps float64) float64 { return math.Round(x*steps)/steps + 0 }
