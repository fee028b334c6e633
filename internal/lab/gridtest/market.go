package gridtest

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A bus's shortage is one more generator, offered at the shortage price, and its
// surplus is a negative one at minus the surplus price. The checks treat them as
// just that, under numbers below zero, which no real generator has.
func shortageID(bus int) int { return -2 * bus }
func surplusID(bus int) int  { return -2*bus - 1 }

func describe(id int) string {
	switch {
	case id >= 0:
		return fmt.Sprint("generator ", id)
	case id%2 == 0:
		return fmt.Sprint("the shortage at bus ", -id/2)
	}
	return fmt.Sprint("the surplus at bus ", -id/2)
}

// penaltyUnits returns the shortages and surpluses that r's penalty prices allow.
// A bus may be short of what it must take, and may dump what it must give.
func penaltyUnits(r *grid.Region) (units []grid.Gen) {
	takesMW, givesMW := map[int]float64{}, map[int]float64{}
	for _, g := range r.Gens {
		low, high := limits(g)
		takesMW[r.RealBus(&g)] += max(-high, 0)
		givesMW[r.RealBus(&g)] += max(low, 0)
	}
	for _, b := range r.Buses {
		loadMW := b.LoadMW + b.ShuntMW
		if mw := takesMW[b.ID] + max(loadMW, 0); mw > 0 && r.ShortagePrice > 0 {
			units = append(units, grid.Gen{ID: shortageID(b.ID), Bus: b.ID, InService: true, MaxMW: mw, C1: r.ShortagePrice})
		}
		if mw := givesMW[b.ID] + max(-loadMW, 0); mw > 0 && r.SurplusPrice > 0 {
			units = append(units, grid.Gen{ID: surplusID(b.ID), Bus: b.ID, InService: true, MinMW: -mw, C1: -r.SurplusPrice})
		}
	}
	return units
}

// injections returns what each generator, shortage and surplus puts into its bus.
func (d Dispatch) injections() map[int]float64 {
	mw := make(map[int]float64, len(d.MW))
	for id, output := range d.MW {
		mw[id] = output
	}
	for bus, shortage := range d.Shortage {
		mw[shortageID(bus)] = shortage
	}
	for bus, surplus := range d.Surplus {
		mw[surplusID(bus)] = -surplus
	}
	return mw
}

// Penalty returns what d's violations cost, as listed, in $/h.
func (d Dispatch) Penalty(regions []*grid.Region) (penalty float64) {
	n, mw := assemble(regions), d.injections()
	for _, g := range n.gens {
		if g.ID < 0 {
			penalty += g.C1 * mw[g.ID]
		}
	}
	for _, b := range n.branches {
		penalty += n.priceCap[b.ID] * d.Overload[b.ID]
	}
	for id, f := range n.interfaces {
		penalty += f.priceCap * d.InterfaceOverload[id]
	}
	return penalty
}

// Hold returns r as it counts while absent: with every output, shortage and surplus
// fixed as in d, which is the last dispatch that covered it. Pass r as of that
// dispatch, and check the result along with the other regions' fresh data. The
// result is for this package's checks only.
func (d Dispatch) Hold(r *grid.Region) *grid.Region {
	held, mw := r.Clone(), d.injections()
	for _, b := range r.Buses {
		if d.Shortage[b.ID] != 0 {
			held.Gens = append(held.Gens, grid.Gen{ID: shortageID(b.ID), Bus: b.ID, InService: true, C1: r.ShortagePrice})
		}
		if d.Surplus[b.ID] != 0 {
			held.Gens = append(held.Gens, grid.Gen{ID: surplusID(b.ID), Bus: b.ID, InService: true, C1: -r.SurplusPrice})
		}
	}
	for i, g := range held.Gens {
		held.Gens[i].MinMW, held.Gens[i].MaxMW = mw[g.ID], mw[g.ID]
	}
	held.ShortagePrice, held.SurplusPrice = 0, 0
	return held
}

// CheckGivenWay checks that a held exchange gave way only as far as it had to. givenMW has,
// by bus, the import that was not served, or less the export. Every unit in that bus's
// island, shortages and surpluses included, must already do all that it can to help.
func (d Dispatch) CheckGivenWay(regions []*grid.Region, givenMW map[int]float64) error {
	n, mw := assemble(regions), d.injections()
	for _, bus := range slices.Sorted(maps.Keys(givenMW)) {
		for _, g := range n.gens {
			low, high := limits(g)
			roomMW := high - mw[g.ID]
			if givenMW[bus] < 0 {
				roomMW = mw[g.ID] - low
			}
			if n.island[n.index[g.Bus]] == n.island[n.index[bus]] && exceeds(roomMW, ToleranceMW) {
				return fmt.Errorf("the held exchange at bus %d gives way by %g MW, but %s could move by %g MW", bus, givenMW[bus], describe(g.ID), roomMW)
			}
		}
	}
	return nil
}

// InMarket returns r with the market's penalties, and with each generator's limits
// narrowed to its ramp window. A link's window is its Reach. inForceMW has the set points of the dispatch in force.
func InMarket(r *grid.Region, m grid.Market, inForceMW map[int]float64) *grid.Region {
	narrowed := r.Clone()
	narrowed.Penalties = m.Penalties
	AddLeads(narrowed, m.Contingencies)
	for i, g := range r.Gens {
		if g.Equivalent {
			narrowed.Gens[i].MinMW, narrowed.Gens[i].MaxMW = 0, 0
			continue
		}
		startMW, hasStart := inForceMW[g.ID]
		if g.TelemetryMW != nil {
			startMW, hasStart = *g.TelemetryMW, true
		}
		if !hasStart || m.RampMinutes == 0 {
			continue
		}
		own := span{g.MinMW, g.MaxMW}
		if g.RampDown > 0 {
			narrowed.Gens[i].MinMW = own.nearest(startMW - g.RampDown*m.RampMinutes)
		}
		if g.RampUp > 0 {
			narrowed.Gens[i].MaxMW = own.nearest(startMW + g.RampUp*m.RampMinutes)
		}
	}
	for i, l := range r.Links {
		if startMW, hasStart := inForceMW[grid.LinkStart(l.ID)]; hasStart && l.Ramp*m.RampMinutes > 0 {
			narrowed.Links[i].Reach = grid.Reach{Bounded: true, LowMW: startMW - l.Ramp*m.RampMinutes, HighMW: startMW + l.Ramp*m.RampMinutes}
		}
	}
	return narrowed
}

// offerAt returns a generator's price at an output. On a step of its curve it
// returns the lower price.
func offerAt(g grid.Gen, mw float64) float64 {
	if len(g.Curve) == 0 {
		return g.C1 + 2*g.C2*mw
	}
	before := grid.Point{MW: math.Inf(-1), Price: g.Curve[0].Price}
	for _, next := range g.Curve {
		if mw <= next.MW {
			return next.Price - (next.Price-before.Price)*(next.MW-mw)/(next.MW-before.MW)
		}
		before = next
	}
	return before.Price
}

// areaUnderOffer integrates a generator's price from 0 to an output. Between two
// points the price is linear, so its mean is its value half way.
func areaUnderOffer(g grid.Gen, mw float64) (area float64) {
	stretch := span{min(0, mw), max(0, mw)}
	fromMW := stretch.low
	advance := func(toMW float64) {
		area += (toMW - fromMW) * offerAt(g, (fromMW+toMW)/2)
		fromMW = toMW
	}
	for _, p := range g.Curve {
		advance(stretch.nearest(p.MW))
	}
	advance(stretch.high)
	if mw < 0 {
		return -area
	}
	return area
}
