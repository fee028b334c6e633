package pooltest

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Market has ramp limits and every penalty price.
var Market = grid.Market{RampMinutes: 5, Penalties: grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000}}

// Strained has a cap so low that a line gives way before load does.
var Strained = grid.Market{Penalties: grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 2000}}

// StrainedRegions are Regions of three buses that have too little generation, and too weak
// a grid. Under the market Strained, each is short at its two buses without a generator,
// and overloads its first line and the tie that starts in it.
func StrainedRegions(count int) []*grid.Region {
	regions := Regions(count, 3)
	for _, r := range regions {
		r.Gens[0].MaxMW, r.Lines[0].LimitMW = 25, 5
		for i := range r.Ties {
			r.Ties[i].LimitMW = 5
		}
	}
	return regions
}

// NewStrained founds a pool of four such regions. Its Runs have real violations.
func NewStrained() *Pool {
	p := New(4, 3)
	p.Regions = StrainedRegions(4)
	p.SetMarket(Strained)
	return p
}

// SaveScarce is Save with made-up violations, in a pool that has penalty prices. The first
// region is 8.1 MW short at its last bus, the second has a surplus of 0.25 MW at its own, and
// the third overloads its first line by 3.06 MW.
func (p *Pool) SaveScarce(absent ...int) *signed.Outcome {
	return p.SaveAltered(p.MakeScarce, absent...)
}

// MakeScarce gives made-up parts the violations of SaveScarce.
func (p *Pool) MakeScarce(parts []dispatch.Part) {
	r := p.Pool.Current()
	unbalance := func(index int, list *[]model.Unbalance, mw, lmp float64) {
		out := &parts[index].Outputs
		last := &out.Prices[len(out.Prices)-1]
		last.LMP, *list = lmp, []model.Unbalance{{Bus: last.Bus, MW: mw}}
		AddUp(out, &r.Agents[index].Territory)
		out.LoadMW = math.Round((out.LoadMW+math.Copysign(mw, lmp))*1e6) / 1e6
	}
	m, line := r.Settings.Market, r.Agents[2].Territory.Lines[0]
	unbalance(0, &parts[0].Outputs.Shortages, 8.1, m.ShortagePrice)
	unbalance(1, &parts[1].Outputs.Surpluses, 0.25, -m.SurplusPrice)
	parts[2].Outputs.Constraints = []model.Constraint{{Branch: line, Shadow: -m.LinePriceCap}}
	parts[2].Overloads = model.Overloads{{Branch: line, MW: 3.06}}
}

// SaveSecure amends the pool to have contingencies and an interface, and saves a made-up dispatch in which
// the first region's first line is overloaded after either of two outages, and the interface binds.
func (p *Pool) SaveSecure(absent ...int) *signed.Outcome {
	line := func(index int) int { return p.Pool.Current().Agents[index].Territory.Lines[0] }
	m := Market
	m.Contingencies.All, m.ContingencyPriceCap = true, 3000
	m.Interfaces = []grid.Interface{{ID: 1, Branches: []int{line(1), -line(2)}}}
	p.SetMarket(m)
	return p.SaveAltered(func(parts []dispatch.Part) {
		parts[0].Listing.Sums = []model.BindingSum{
			{Branch: line(0), Contingency: line(1), Shadow: 1750, OverMW: 4.5}, {Branch: line(0), Contingency: line(2), Shadow: 1250},
		}
		parts[1].Listing.Sums = []model.BindingSum{{Interface: 1, Shadow: -12.25}}
		for i := range parts {
			parts[i].Listing.Checked, parts[i].Listing.Skipped = 2, i%2
		}
	}, absent...)
}

// SaveUnguarded follows SaveSecure with a dispatch from which region 4 is absent, and in which it is unguarded.
// The loss of its first line would overload that of region 1. The pool must be of format 3.
func (p *Pool) SaveUnguarded() *signed.Outcome {
	line := func(index int) int { return p.Pool.Current().Agents[index].Territory.Lines[0] }
	return p.SaveAltered(func(parts []dispatch.Part) {
		parts[3].Listing = model.Listing{Sums: []model.BindingSum{
			{Branch: line(0), Contingency: line(3), OverMW: 12.5}, {Branch: line(3), Contingency: line(1), OverMW: 3},
		}}
		parts[3] = parts[3].AsFormat3or4(true)
	}, 4)
}
