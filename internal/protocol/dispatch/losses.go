package dispatch

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Losses is the kind of Violation that an island has if its losses are not the sum of their tangents.
const Losses = "losses"

// checkLosses is the check of a dispatch's losses that needs only its parts.
func (h *Head) checkLosses(r *pool.Roster, parts []Part) error {
	var account check.LossAccount
	for i := range parts {
		p := &parts[i]
		for _, x := range p.Listing.Lost {
			if !Subset([]int{x.Bus}, r.Agents[i].Territory.Buses) {
				return fmt.Errorf("region %d lists the losses of bus %d, which is not its own", p.Region, x.Bus)
			}
		}
		account.Add(&p.Outputs, p.Listing.Lost, !h.Covers(p.Region))
	}
	return cmp.Or(account.Check(r.Settings.Market.Penalties), checkEnergies(r, parts))
}

// A reach says that an island with some price of energy has buses in a region.
type reach struct {
	region int
	energy float64
}

// checkEnergies sees that each bus has the price of energy of its own island, as far as a reader can tell islands apart.
// One reaches a region only by having its root there, or over a tie in service. The parts' ties must have passed checkExchanges.
func checkEnergies(r *pool.Roster, parts []Part) error {
	if r.Settings.Market.LossPriceCap == 0 {
		return nil
	}
	reaches := map[reach]bool{}
	for i := range parts {
		if err := cmp.Or(parts[i].reachByRoots(reaches), parts[i].reachOverTies(r, parts, reaches)); err != nil {
			return err
		}
	}
	for i := range parts {
		last := 0.0
		for _, x := range parts[i].Outputs.Parts {
			if x.Energy != last && !reaches[reach{parts[i].Region, x.Energy}] {
				return fmt.Errorf("the energy part of the price at bus %d is that of an island which does not reach its region", x.Bus)
			}
			last = x.Energy
		}
	}
	return nil
}

func (p *Part) reachByRoots(reaches map[reach]bool) error {
	for _, x := range p.Listing.Lost {
		if energy, priced := energyAt(&p.Outputs, x.Bus); priced && energy != x.Price {
			return fmt.Errorf("the energy part of the price at bus %d is not the price of the losses there", x.Bus)
		}
		reaches[reach{p.Region, x.Price}] = true
	}
	return nil
}

func (p *Part) reachOverTies(r *pool.Roster, parts []Part, reaches map[reach]bool) error {
	enrolled := r.Member(pool.Agent(p.Region)).Territory.Ties
	for _, x := range p.Exchanges {
		far, _ := r.Index(x.Neighbour)
		for _, flow := range x.Ties {
			at, _ := slices.BinarySearchFunc(enrolled, flow.Branch, func(t pool.Tie, branch int) int { return t.Branch - branch })
			here, pricedHere := energyAt(&p.Outputs, enrolled[at].From, enrolled[at].To)
			there, pricedThere := energyAt(&parts[far].Outputs, enrolled[at].From, enrolled[at].To)
			if pricedHere && pricedThere && here != there {
				return fmt.Errorf("the prices at the two ends of tie %d have different energy parts", flow.Branch)
			}
			reaches[reach{p.Region, here}], reaches[reach{x.Neighbour, there}] = true, true
		}
	}
	return nil
}

// energyAt is the energy part at whichever of some buses the outputs price. A held region may price none.
func energyAt(o *model.Outputs, buses ...int) (energy float64, priced bool) {
	for _, bus := range buses {
		if _, priced := o.Price(bus); priced {
			parts, _ := o.PartsAt(bus)
			return parts.Energy, true
		}
	}
	return 0, false
}
