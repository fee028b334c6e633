package dispatch

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// checkLinks makes the checks of a part's HVDC links that need only what is published. Each is the territory's, and one in service is
// listed alike at its other end, at its enrolled cost. It adds those that start in the region to the pool's balance. parts must have passed CheckParts.
func (p *Part) checkLinks(r *pool.Roster, parts []Part, balance *check.Balance) error {
	for _, l := range p.Listing.HVDC {
		outline := r.Member(pool.Agent(p.Region)).Territory.Link(l.Link)
		if outline == nil || !l.Is(*outline) {
			return fmt.Errorf("it lists link %d, which is not its own", l.Link)
		}
		if !l.InService {
			continue
		}
		if far, member := r.Index(outline.Across(p.Region)); !member || !slices.Contains(parts[far].Listing.HVDC, l) {
			return fmt.Errorf("link %d is not listed alike at its other end", l.Link)
		}
		if l.CostPerH != model.RoundedPerH(outline.CostPerH(l.MW)) {
			return fmt.Errorf("link %d does not have the cost of its MW", l.Link)
		}
		if outline.FromRegion == p.Region {
			balance.AddLink(outline, l)
		}
	}
	return nil
}

// withReliefs adds to a part's shortages, or to its surpluses, those that its links call for. A bus is listed once.
func (p *Part) withReliefs(list []Violation, kind string, price float64) []Violation {
	for _, l := range p.Listing.HVDC {
		for side, mw := range l.ReliefMW {
			if kind == Surplus {
				mw = -mw
			}
			if mw <= 0 || l.Regions[side] != p.Region {
				continue
			}
			at := slices.IndexFunc(list, func(v Violation) bool { return v.Bus == l.Buses[side] && !v.Held })
			if at < 0 {
				at, list = len(list), append(list, Violation{Kind: kind, Bus: l.Buses[side], Price: price, Region: p.Region})
			}
			v := &list[at]
			v.ApartFromLinksMW = cmp.Or(v.ApartFromLinksMW, new(v.MW))
			v.MW += mw
		}
	}
	return list
}

// linksBetween picks out the links in service that join two regions.
func linksBetween(list model.LinksMW, a, b int) model.LinksMW {
	return slices.DeleteFunc(slices.Clone(list), func(l model.LinkMW) bool {
		return !l.InService || l.Regions != [2]int{a, b} && l.Regions != [2]int{b, a}
	})
}
