package referee

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// mayBeCut reports whether an absent region has no set points, or has them from a pool that had another grid, other contingencies or interfaces, or a price on a limit that is now hard.
// Set points give way only to a hard limit that their cuts could relieve.
func (f *facts) mayBeCut(roster *pool.Roster, p *dispatch.Part) bool {
	if p.Covered == 0 {
		return !roster.DeclaresTiesOpen(p.Region)
	}
	then, hard := f.roster(f.history[p.Covered].Head.Roster), hardLimits(roster)
	changed := func(m *pool.Member) bool {
		was, is := then.Enrolled(m.Party.ID), roster.Enrolled(m.Party.ID)
		return roster.Member(m.Party) == nil || (was == nil) != (is == nil) || is != nil && was.Signature != is.Signature
	}
	was, is := then.Settings.Market, roster.Settings.Market
	guardsAlike := was.Contingencies.Equal(is.Contingencies) && slices.EqualFunc(was.Interfaces, is.Interfaces, grid.Interface.Equal)
	rebuilt := len(then.Agents) != len(roster.Agents) || slices.ContainsFunc(then.Agents, changed)
	hardened := false
	for kind, was := range hardLimits(then) {
		hardened = hardened || hard[kind] && !was
	}
	relieves := func(v model.Curtailment) bool {
		return hard[0] && v.MW > 0 || hard[1] && v.MW < 0 || hard[2] || hard[3]
	}
	return (hardened || !guardsAlike || rebuilt) && slices.ContainsFunc(p.Curtailed, relieves)
}

// checkCuts sees that what a part lists keeps a held region's units within the capacities that it enrolled, if it has no set points.
// No other injection, nor the sum of all in an island, may grow or turn round.
func (f *facts) checkCuts(roster *pool.Roster, held *grid.Region, p *dispatch.Part, islandOf map[int]int) error {
	heldMW, capacitiesMW, madeMW := map[int]float64{}, map[int]float64{}, map[int]float64{}
	for _, b := range held.Buses {
		heldMW[b.ID] = -b.LoadMW - b.ShuntMW
	}
	for _, g := range held.Gens {
		if grid.IsLead(g.Bus) {
			g.Bus = held.Branch(grid.Lead(g.ID)).To
		}
		madeMW[g.Bus] += g.MaxMW
	}
	if e := roster.Enrolled(p.Region); e != nil && p.Covered == 0 {
		for _, g := range f.Enrolled(e).Gens {
			capacitiesMW[g.Bus] += capacityMW(g)
		}
	}
	outside := func(mw, low, high float64) bool {
		return mw < low-gridtest.ToleranceMW || mw > high+gridtest.ToleranceMW
	}
	cutMW, exchangeMW := map[int]float64{}, map[int]float64{}
	for _, b := range held.Buses {
		exchangeMW[islandOf[b.ID]] += heldMW[b.ID] + madeMW[b.ID]
	}
	for _, v := range p.Curtailed {
		restMW, unitsMW := heldMW[v.Bus], madeMW[v.Bus]
		if outside(restMW+unitsMW+v.MW, min(restMW, 0)+min(unitsMW, 0), max(restMW, 0)+max(unitsMW, capacitiesMW[v.Bus])) {
			return fmt.Errorf("bus %d is held at %g MW, and gives way by %g", v.Bus, restMW+unitsMW, v.MW)
		}
		cutMW[islandOf[v.Bus]] -= v.MW
	}
	for _, v := range p.Curtailed {
		island := islandOf[v.Bus]
		if mw := exchangeMW[island]; outside(cutMW[island], min(mw, 0), max(mw, 0)) {
			return fmt.Errorf("region %d is held at an export of %g MW to the island of bus %d, and %g of that is cut", p.Region, mw, v.Bus, cutMW[island])
		}
	}
	return nil
}
