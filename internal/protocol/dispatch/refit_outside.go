package dispatch

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// takeOutsideLinks follows the links from the outside that a member with no gateway has retired or built. No roster has those.
// It changes only what the region states of them, and which figures its held outputs are on. interior.Rescheduled moves the power.
//
// A link is new only if the earlier enrolled stand-in lacks it, since one that was signed under format 3 has its MW and no trade.
// That one is known only if the region's other equipment has changed too.
// Nor is a link new that the region signed, unless a refit has retired it: the region may have built it without enrolling.
func (r *refit) takeOutsideLinks(earlier *interior.Fixed, signed *model.Frozen, held *model.Outputs) {
	enrolled := r.enrolled.Trade
	if len(r.enrolled.Buses) == 0 || len(r.Trade.Networks)+len(enrolled.Networks) > 0 || len(r.Trade.Links)+len(enrolled.Links) > grid.MaxInterchange {
		return
	}
	has := func(t grid.Trade, link int) bool {
		return slices.ContainsFunc(t.Links, func(l grid.OutsideLink) bool { return l.ID == link })
	}
	heldOn, stated := signed.TradeOn(held.Ruled), signed.TradeOn(nil)
	for i, l := range stated.Links {
		stated.Links[i].InService = l.InService && has(enrolled, l.ID)
	}
	for _, l := range enrolled.Links {
		if len(earlier.Buses) == 0 || has(earlier.Trade, l.ID) || has(stated, l.ID) && !signed.LinksRefitted {
			continue
		}
		if !has(stated, l.ID) {
			idle := l
			idle.InService = false
			r.Trade, heldOn, stated = withLink(r.Trade, idle), withLink(heldOn, idle), withLink(stated, idle)
		}
		stated = stated.On(grid.Trade{Links: []grid.OutsideLink{l}}.Figures())
	}
	for _, l := range r.Trade.Loads() {
		if bus, own := r.Buses[l.Bus]; own {
			bus.Idle = false
			r.Buses[l.Bus] = bus
		}
	}
	r.Stated.Interchange, r.tookLinks = stated.Figures(), len(stated.Links) > 0
	held.Ruled = heldOn.Unlike(r.Stated.Interchange)
}

func withLink(t grid.Trade, l grid.OutsideLink) grid.Trade {
	t.Links = append(slices.Clone(t.Links), l)
	slices.SortFunc(t.Links, func(a, b grid.OutsideLink) int { return a.ID - b.ID })
	return t
}
