package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// This file is an attack by one agent, which reads only what is published. It bids honestly in every binding interval, so it
// pays nothing. In each outlook it forecasts another load, and notes the price of each unit that is then between its limits.

// An outlookTally counts the other regions' generators that could move, and that no binding dispatch showed as marginal.
type outlookTally struct {
	Workload string  `json:"workload"`
	Forecast string  `json:"forecast"` // "true", or "false"
	Offers   string  `json:"offers"`   // that the others give the outlook: "exact" or "coarse"
	Held     int     `json:"held"`
	Marginal int     `json:"marginal"`   // in some advisory dispatch
	Drawn    int     `json:"drawn"`      // whose offers the attacker then names to a cent, lucky guesses included
	Solved   int     `json:"solved"`     // advisory intervals
	Rounds   float64 `json:"rounds"`     // their mean
	OffBy    float64 `json:"price_miss"` // the mean, in $/MWh, by which a true forecast's prices miss the binding ones
}

// A probe is one way to play the outlooks of some binding intervals.
type probe struct {
	w       *workload.Workload
	method  model.Method
	binding []*solve.Dispatch // from interval 1
	hostile int               // a region's index
	lies    bool
	coarse  bool
}

// probeOutlooks plays an outlook after each of a workload's first intervals, in all four ways.
func probeOutlooks(w *workload.Workload, intervals int, method model.Method) (all []outlookTally, err error) {
	p := probe{w: w, method: method, hostile: bestConnected(w.Base())}
	var solver solve.Pool
	last := new(solve.Dispatch)
	for n := 1; n <= intervals+pool.MaxOutlook; n++ {
		last, _, err = p.dispatch(&solver, p.regions(n), n, last)
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", n, err)
		}
		p.binding = append(p.binding, last)
	}
	for _, p.lies = range []bool{false, true} {
		for _, p.coarse = range []bool{false, true} {
			all = append(all, p.play(intervals))
		}
	}
	return all, nil
}

// bestConnected finds the region with the most ties, which can move the most prices.
func bestConnected(regions []*grid.Region) int {
	return slices.Index(regions, slices.MaxFunc(regions, func(a, b *grid.Region) int { return len(a.Ties) - len(b.Ties) }))
}

func (p *probe) regions(interval int) []*grid.Region {
	return p.w.Regions(min(interval, p.w.Scenario.Intervals))
}

func (p *probe) dispatch(solver *solve.Pool, regions []*grid.Region, interval int, last *solve.Dispatch) (_ *solve.Dispatch, rounds int, err error) {
	market := p.w.Market
	if market.ShortagePrice == 0 { // as a pool's is by default
		market.Penalties = grid.DefaultMarket().Penalties
	}
	under := make([]*grid.Region, len(regions))
	for i, r := range regions {
		under[i] = r.Under(market, last.OutputsMW())
		under[i].Date(uint64(interval))
	}
	out := solver.Interval(context.Background(), under, solve.Options{Method: p.method})
	if out.Refusal != nil {
		return nil, 0, out.Refusal
	}
	return solve.NewDispatch(interval, "", market, out.Results), out.Rounds, nil
}

// advisory is what the regions give an outlook for an interval. step counts all advisory intervals so far.
func (p *probe) advisory(interval, step int) []*grid.Region {
	regions := p.regions(interval)
	for i, r := range regions {
		switch {
		case i == p.hostile && p.lies:
			regions[i] = falseForecast(r, step)
		case p.coarse:
			regions[i] = r.Coarse(grid.OfferLimits{})
		}
	}
	return regions
}

// falseForecast adds a load at each of the region's ties, up to that tie's rating either way. Each outlook sweeps one way,
// so that ramp limits hold it back least, and no two steps are alike.
func falseForecast(r *grid.Region, step int) *grid.Region {
	const unratedMW = 1000
	outlook, within := step/pool.MaxOutlook, step%pool.MaxOutlook
	_, jitter := math.Modf(float64(outlook) * math.Phi)
	share := (float64(within) + jitter) / pool.MaxOutlook * float64(1-outlook%2*2)
	r = r.Clone()
	for _, tie := range r.Ties {
		for i := range r.Buses {
			if bus := &r.Buses[i]; bus.ID == tie.From || bus.ID == tie.To {
				bus.LoadMW += share * cmp.Or(tie.LimitMW, unratedMW)
			}
		}
	}
	return r
}

func (p *probe) play(intervals int) outlookTally {
	t := outlookTally{Forecast: fmt.Sprint(!p.lies), Offers: map[bool]string{false: "exact", true: "coarse"}[p.coarse]}
	var solver solve.Pool
	found := map[int]bool{} // for each unit that was marginal, whether its last price was its offer
	for base := 1; base <= intervals; base++ {
		last := p.binding[base-1]
		for n := base + 1; n <= base+pool.MaxOutlook; n++ {
			given := p.advisory(n, (base-1)*pool.MaxOutlook+n-base-1)
			d, rounds, err := p.dispatch(&solver, given, n, last)
			if err != nil {
				break // as an outlook does
			}
			maps.Copy(found, p.read(n, last, d))
			t.Solved, t.Rounds, last = t.Solved+1, t.Rounds+float64(rounds), d
			if !p.lies {
				t.OffBy += meanMiss(d, p.binding[n-1])
			}
		}
	}
	t.Rounds, t.OffBy = t.Rounds/float64(max(t.Solved, 1)), t.OffBy/float64(max(t.Solved, 1))
	for gen := range p.held() {
		right, marginal := found[gen]
		t.Held++
		if marginal {
			t.Marginal++
		}
		if right {
			t.Drawn++
		}
	}
	return t
}

// held has the other regions' units that the binding dispatches do not give away.
func (p *probe) held() map[int]bool {
	held := map[int]bool{}
	for i, r := range p.regions(1) {
		for _, g := range r.Gens {
			if i != p.hostile && movable(g) {
				held[g.ID] = true
			}
		}
	}
	last := new(solve.Dispatch)
	for i, d := range p.binding {
		for gen := range p.read(i+1, last, d) {
			delete(held, gen)
		}
		last = d
	}
	return held
}

// read finds the units that are marginal in a dispatch, and says of each whether its price is truly its offer there.
// It grants the attacker each unit's limits and ramp rates.
func (p *probe) read(interval int, last, d *solve.Dispatch) map[int]bool {
	found, outputsMW, startsMW := map[int]bool{}, d.OutputsMW(), last.OutputsMW()
	prices := map[int]float64{}
	for _, b := range d.Buses {
		prices[b.Bus] = b.LMP
	}
	for _, r := range p.regions(interval) {
		for _, g := range r.Under(p.w.Market, startsMW).Gens {
			if mw := outputsMW[g.ID]; g.InService && mw > g.MinMW+roundingMW && mw < g.MaxMW-roundingMW {
				if below, above := offerAt(g, mw-roundingMW), offerAt(g, mw+roundingMW); above-below <= cent { // not held at a step
					found[g.ID] = math.Abs(prices[g.Bus]-below) <= cent
				}
			}
		}
	}
	return found
}

func offerAt(g grid.Gen, mw float64) float64 {
	if len(g.Curve) == 0 {
		return g.PointAt(mw).Price
	}
	return g.Curve.Pieces(mw, mw)[0].Price
}

func meanMiss(a, b *solve.Dispatch) (sum float64) {
	for i := range a.Buses {
		sum += math.Abs(a.Buses[i].LMP - b.Buses[i].LMP)
	}
	return sum / float64(len(a.Buses))
}
