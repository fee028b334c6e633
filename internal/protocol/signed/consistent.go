package signed

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Claim is what the optimiser checks of a report that has a result.
func (rep *Report) Claim(r *pool.Roster) check.Claim {
	return check.Claim{Report: &rep.Values, Result: &rep.Result.Result, StandIn: &rep.Result.StandIn,
		Penalties: r.Settings.Market.Penalties, Contingencies: r.Settings.Market.Contingencies, Reserves: r.Settings.Market.ReserveRules}
}

// Consistent reports what the report's own signed figures contradict. It must
// be whole. If it fails, ProveContradiction convicts its agent.
func (rep *Report) Consistent(r *pool.Roster, e *Equivalent) error {
	if rep.Round == 0 {
		if err := check.Opening(&rep.Values); err != nil {
			return err
		}
	}
	if r.Settings.Method == pool.ADMM && rep.Values.SkipsADMMRounds() {
		return errors.New("it bids, or starts the clock at bids, in a pool that has chosen ADMM rounds")
	}
	if err := check.Exports(&rep.Values, &e.Network, r.Settings.Market.Penalties); err != nil {
		return err
	}
	if err := check.Offers(&rep.Values, r.Settings.Offers, reliefPrices(r, rep.Region)); err != nil {
		return err
	}
	if err := check.FirmBids(&rep.Values, r.Settings.Offers, r.Settings.Market.Penalties); err != nil {
		return err
	}
	territory := r.Modelled(rep.Region)
	if err := check.Report(&rep.Values, &e.Network, &territory.Outline, len(territory.Buses)); err != nil || rep.Result == nil {
		return err
	}
	if rep.topology.Lines == nil {
		return rep.checkClaim(r)
	}
	return rep.contradiction
}

// reliefPrices are those at which a region bids its shortages and surpluses, and a gateway's loop flow.
func reliefPrices(r *pool.Roster, region int) []float64 {
	prices := []float64{r.Settings.Market.ShortagePrice, -r.Settings.Market.SurplusPrice}
	prices = slices.DeleteFunc(prices, func(price float64) bool { return price == 0 })
	t := &r.Member(pool.Agent(region)).Territory
	hasGateway := slices.ContainsFunc(t.Lines, grid.IsEquivalent) || slices.ContainsFunc(t.Gens, grid.IsEquivalent)
	for _, tie := range t.Ties {
		hasGateway = hasGateway || grid.IsEquivalent(tie.Branch)
	}
	if hasGateway {
		for _, price := range prices {
			prices = append(prices, math.Copysign(interior.LoopFlowPrice(math.Abs(price)), price))
			prices = append(prices, math.Copysign(interior.FirmPrice(r.Settings.Market.Penalties), price))
		}
	}
	return prices
}

// checkClaim is the costly part of Consistent, which Whole remembers.
func (rep *Report) checkClaim(r *pool.Roster) error {
	res := rep.Result
	e := &res.StandIn.Equivalent
	if !e.Describes(&res.Boundary, &res.StandIn) {
		return errors.New("the result is for another network than the report")
	}
	territory := r.Modelled(rep.Region)
	if !dispatch.OwnLines(territory, res.Priced) {
		return errors.New("it lists a tie, or another region's branch, among its own binding lines")
	}
	if !dispatch.OwnInputs(territory, &res.StandIn.Given) {
		return errors.New("its stand-in has inputs for branches that are not the region's")
	}
	if res.Inputs > rep.Interval {
		return errors.New("it dates its inputs from an interval that is yet to come")
	}
	if !slices.Equal(res.Overloads, res.Boundary.Overloads()) || !res.Listing.Equal(new(res.Boundary.Listing())) {
		return errors.New("its published overloads are not those of its boundary values")
	}
	return rep.Claim(r).Consistent(&territory.Outline)
}

// A preparation is a report that has passed Fits, Whole and Consistent.
type preparation struct {
	whole    *Report
	topology Topology
}

// Prepare makes the checks that follow Verify ahead of time, with the topology that
// the report is expected to name. It remembers only success. So if the guess is wrong,
// or the report is bad, the replica makes the checks itself and draws the conclusions.
func (rep *Report) Prepare(p *pool.Pool, t Topology) {
	r, err := p.Roster(rep.Roster)
	if err != nil || rep.Abridged() || t.Equivalent == nil || rep.NeedsLines() && t.Lines == nil || rep.Verify(r) != nil || rep.Fits(r, t.Equivalent) != nil {
		return
	}
	whole, err := rep.Whole(r, t)
	if err != nil || whole.Consistent(r, t.Equivalent) != nil {
		return
	}
	rep.prepared = preparation{whole, t}
}

// Prepared returns the whole report if Prepare passed it with this very topology, or nil.
func (rep *Report) Prepared(t Topology) *Report {
	if rep.prepared.topology != t {
		return nil
	}
	return rep.prepared.whole
}
