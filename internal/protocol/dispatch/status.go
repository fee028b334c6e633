package dispatch

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The statuses of a price. An ordinary one has none.
const (
	HeldPrice = "held" // its region is absent, so the outputs there are no response to it
	DeadPrice = "dead" // its bus is cut off, with no power: see model.DeadBus
)

// A PriceStatus says what is unusual about a bus's price, in the form that is published.
type PriceStatus struct {
	Status string `json:"status,omitempty"`
	// PricedAs is the live bus whose price a dead one is given, or 0.
	PricedAs int `json:"priced_as,omitempty"`
}

// StatusOf is that of one of the part's prices, in the dispatch of an interval.
func (p *Part) StatusOf(bus int, interval uint64) PriceStatus {
	if entry, dead := p.Outputs.DeadBus(bus); dead {
		return PriceStatus{DeadPrice, entry.PricedAs}
	}
	if p.Covered < interval {
		return PriceStatus{Status: HeldPrice}
	}
	return PriceStatus{}
}

// checkStatus makes the checks of a part's dead buses and watched branches that need only what is published.
func (p *Part) checkStatus(r *pool.Roster) error {
	t := &r.Member(pool.Agent(p.Region)).Territory
	most := 0
	if r.Settings.Market.Contingencies.On() {
		most = len(t.Lines) + len(t.Ties)
	}
	if p.Outputs.Watched > most {
		return errors.New("it says that N-1 watched more branches than it could")
	}
	return check.Borrowed(&p.Outputs, func(gen int) int { return busOf(t, gen) })
}

// genBuses has the bus of each of the part's generators. A held part may list fewer than its territory now has.
func (p *Part) genBuses(t *pool.Territory) (buses []int) {
	for _, g := range p.Outputs.Gens {
		buses = append(buses, busOf(t, g.Gen))
	}
	return buses
}

// busOf is the bus of a generator, or 0 if that is not the territory's.
func busOf(t *pool.Territory, gen int) int {
	if i, own := slices.BinarySearch(t.Gens, gen); own {
		return t.GenBuses[i]
	}
	return 0
}
