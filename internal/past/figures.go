package past

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
)

// Figures are the middle of a dispatch's document: all but its head and its signatures.
type Figures struct {
	CostPerH    float64          `json:"cost"`
	PenaltyPerH float64          `json:"penalty"`
	Absent      []int            `json:"absent"`
	Generators  []Generator      `json:"generators"`
	Buses       []Bus            `json:"buses"`
	Constraints []Constraint     `json:"constraints"`
	Regions     []Region         `json:"regions"`
	Violations  []Violation      `json:"violations"`
	Exchanges   []RegionExchange `json:"exchanges"`
	Count
}

// The entries of those lists.
type (
	Generator struct {
		Gen    int     `json:"gen"`
		MW     float64 `json:"mw"`
		Region int     `json:"region"`
	}
	Bus struct {
		Bus    int     `json:"bus"`
		LMP    float64 `json:"lmp"`
		Region int     `json:"region"`
	}
	Constraint struct {
		limit
		ShadowPrice float64 `json:"shadow_price"`
		Region      int     `json:"region"`
	}
	Region struct {
		Region          int       `json:"region"`
		Covered         uint64    `json:"covered"`
		Inputs          uint64    `json:"inputs"`
		HeadroomMW      uint64    `json:"headroom_mw"`
		SettlementPerH  float64   `json:"settlement"`
		CostPerH        float64   `json:"cost"`
		LoadMW          float64   `json:"load_mw"`
		LoadPaymentPerH *float64  `json:"load_payment,omitempty"`
		GenRevenuePerH  *float64  `json:"generator_revenue,omitempty"`
		Boundary        pool.Hash `json:"boundary"`
		StandIn         pool.Hash `json:"stand_in"`
		Starts          []Start   `json:"starts,omitempty"`
		Count
	}
	Start struct {
		Gen int     `json:"gen"`
		MW  float64 `json:"mw"`
	}
	Violation struct {
		Kind string `json:"kind"`
		Bus  int    `json:"bus,omitempty"`
		limit
		MW     float64 `json:"mw"`
		Price  float64 `json:"price"`
		Region int     `json:"region"`
		Held   bool    `json:"held,omitempty"`
	}
	RegionExchange struct {
		Region int `json:"region"`
		Exchange
	}
	// A limit is a branch's rating, a contingency pair or an interface.
	limit struct {
		Branch      int `json:"branch,omitempty"`
		Contingency int `json:"contingency,omitempty"`
		Interface   int `json:"interface,omitempty"`
	}
)

func (l limit) isRating() bool { return l.Contingency == 0 && l.Interface == 0 }

func (l limit) compare(m limit) int { return cmp.Or(l.Interface-m.Interface, l.Branch-m.Branch) }

const shortage, surplus, overload = "shortage", "surplus", "overload"

// Lay lays out the parts of a dispatch, given its roster and what its head says.
func Lay(r *pool.Roster, interval uint64, absent []int, parts []*Part) Figures {
	f := Figures{ // no list is written as null
		Absent: append([]int{}, absent...), Generators: []Generator{}, Buses: []Bus{}, Constraints: []Constraint{},
		Regions: []Region{}, Violations: []Violation{}, Exchanges: []RegionExchange{},
	}
	for _, p := range parts {
		f.addLists(p)
		f.addViolations(p, r)
		f.Regions = append(f.Regions, p.region(interval))
		f.Count = Count{f.Checked + p.Count.Checked, f.Skipped + p.Count.Skipped, f.Singular + p.Count.Singular}
		f.CostPerH += p.CostPerH
	}
	f.sort()
	// Each operation is rounded by itself, so that the sums are the same on every processor.
	for _, v := range f.Violations {
		f.PenaltyPerH += float64(v.MW * v.Price)
	}
	f.PenaltyPerH = math.Floor(float64(f.PenaltyPerH*tenThousandths)+0.5) / tenThousandths
	f.CostPerH = roundedPerH(f.CostPerH)
	return f
}

func (f *Figures) addLists(p *Part) {
	for _, e := range p.Gens {
		f.Generators = append(f.Generators, Generator{e.ID, e.Value, p.Region})
	}
	for _, e := range p.Prices {
		f.Buses = append(f.Buses, Bus{e.ID, e.Value, p.Region})
	}
	for _, e := range p.Constraints {
		f.Constraints = append(f.Constraints, Constraint{limit{Branch: e.ID}, e.Value, p.Region})
	}
	for _, s := range p.Sums {
		f.Constraints = append(f.Constraints, Constraint{limit{s.Branch, s.Contingency, s.Interface}, s.Shadow,
			p.Region})
	}
	for _, x := range p.Exchanges {
		f.Exchanges = append(f.Exchanges, RegionExchange{p.Region, x})
	}
}

func (f *Figures) addViolations(p *Part, r *pool.Roster) {
	prices := r.Settings.Market.Penalties
	atBus := func(kind string, e Entry, price float64, held bool) {
		f.Violations = append(f.Violations, Violation{kind, e.ID, limit{}, math.Abs(e.Value), price, p.Region, held})
	}
	beyond := func(l limit, mw float64) {
		price := prices.LinePriceCap
		if l.Contingency != 0 {
			price = prices.ContingencyPriceCap
		}
		f.Violations = append(f.Violations, Violation{Kind: overload, limit: l, MW: mw, Price: price,
			Region: p.Region})
	}
	for _, e := range p.Shortages {
		atBus(shortage, e, prices.ShortagePrice, false)
	}
	for _, e := range p.Surpluses {
		atBus(surplus, e, prices.SurplusPrice, false)
	}
	for _, e := range p.Curtailed {
		if e.Value > 0 {
			atBus(shortage, e, prices.ShortagePrice, true)
		} else {
			atBus(surplus, e, prices.SurplusPrice, true)
		}
	}
	for _, e := range p.Overloads {
		beyond(limit{Branch: e.ID}, e.Value)
	}
	for _, s := range p.Sums {
		if s.OverMW > 0 {
			beyond(limit{s.Branch, s.Contingency, s.Interface}, s.OverMW)
		}
	}
}

func (f *Figures) sort() {
	kinds := []string{shortage, surplus, overload}
	slices.SortStableFunc(f.Generators, func(a, b Generator) int { return a.Gen - b.Gen })
	slices.SortStableFunc(f.Buses, func(a, b Bus) int { return a.Bus - b.Bus })
	slices.SortStableFunc(f.Constraints, func(a, b Constraint) int { return a.compare(b.limit) })
	slices.SortStableFunc(f.Violations, func(a, b Violation) int {
		return cmp.Or(slices.Index(kinds, a.Kind)-slices.Index(kinds, b.Kind), a.Bus-b.Bus, a.compare(b.limit))
	})
}

func (p *Part) region(interval uint64) Region {
	r := Region{
		Region: p.Region, Covered: p.Covered, Inputs: p.Inputs, HeadroomMW: p.HeadroomMW,
		CostPerH: p.CostPerH, LoadMW: p.LoadMW, Boundary: p.Boundary, StandIn: p.StandIn, Count: p.Count,
	}
	for _, x := range p.Exchanges {
		r.SettlementPerH += x.PaymentPerH
	}
	r.SettlementPerH = roundedPerH(r.SettlementPerH)
	for _, e := range p.Starts {
		r.Starts = append(r.Starts, Start{e.ID, e.Value})
	}
	if p.Covered == interval {
		r.LoadPaymentPerH, r.GenRevenuePerH = new(p.LoadPaymentPerH), new(p.GenRevenuePerH)
	}
	return r
}
