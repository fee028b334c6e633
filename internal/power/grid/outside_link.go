package grid

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// An OutsideLink is an HVDC link with an end outside the pool, so the market cannot dispatch it. It carries its
// schedule, or as near to that as its status and limits allow. Each member at whose buses it shows takes those as inputs.
type OutsideLink struct {
	Link
	ScheduledMW float64 `json:"scheduled_mw"`
	// Ends are in the order of its Buses.
	Ends [2]OutsideEnd `json:"ends"`
}

// An OutsideEnd says where the MW that one end of an OutsideLink injects appear.
type OutsideEnd struct {
	// Network is the outside network in whose net export they count, if any.
	Network int `json:"network,omitempty"`
	// Shares are ascending. A member's end has all at its own bus. An outside end's are at the gateways, and add up
	// to 0: they are for a network whose units make room, so that its ties export what they did.
	Shares []Gateway `json:"shares,omitempty"`
}

// HeldMW is what the link carries.
func (l *OutsideLink) HeldMW() float64 {
	if !l.InService {
		return 0
	}
	return min(max(l.ScheduledMW, l.MinMW), l.MaxMW)
}

func (l *OutsideLink) injectionsMW() (mw [2]float64) {
	if !l.InService {
		return mw
	}
	return l.InjectionsMW(l.HeldMW())
}

// exportOverLinksMW is the part of an outside network's net export that does not cross its ties.
func exportOverLinksMW(links []OutsideLink, network int) (exportMW float64) {
	for _, l := range links {
		for side, mw := range l.injectionsMW() {
			if l.Ends[side].Network == network {
				exportMW -= mw
			}
		}
	}
	return exportMW
}

// linksAt returns how much of the links' power arrives at each bus.
func linksAt(links []OutsideLink) map[int]float64 {
	arrivesMW := map[int]float64{}
	for _, l := range links {
		for side, mw := range l.injectionsMW() {
			for _, at := range l.Ends[side].Shares {
				arrivesMW[at.Bus] += float64(at.Share * mw)
			}
		}
	}
	return arrivesMW
}

// InputLinks lists the links for which the region takes inputs: its Links, and then its OutsideLinks.
func (r *Region) InputLinks() []Link {
	links := slices.Clone(r.Links)
	for _, l := range r.OutsideLinks {
		links = append(links, l.Link)
	}
	return links
}

// InputLink returns one of those, or nil.
func (r *Region) InputLink(id int) *Link {
	if l := find(r.OutsideLinks, id); l != nil {
		return &l.Link
	}
	return r.Link(id)
}

// ErrOutsideRamp says that an OutsideLink was given a ramp rate. No dispatch has a set point for it to ramp from.
var ErrOutsideRamp = errors.New("it has an end outside the pool, so it is not dispatched and has no ramp rate: " +
	"give each interval's MW as both its limits")

func (r *Region) checkOutsideLink(l OutsideLink) error {
	err := cmp.Or(Within("the schedule", l.ScheduledMW, MaxMW), r.checkShares(l.Ends[0].Shares), r.checkShares(l.Ends[1].Shares))
	switch {
	case l.Ramp != 0:
		err = ErrOutsideRamp
	case l.IsCable():
		err = errors.New("it has a LOSS1 and an end outside the pool, so it must run one way: enter one link for each way")
	case r.Link(l.ID) != nil:
		err = errors.New("it is listed as both in the pool and outside it")
	}
	return cmp.Or(About("link", l.ID, err), l.Validate())
}

func (r *Region) checkShares(shares []Gateway) error {
	return checkList("gateway", shares, func(g Gateway) error {
		if !r.hasBus(g.Bus) {
			return fmt.Errorf("its gateway, bus %d, is not in the region", g.Bus)
		}
		return Within("a gateway's share", g.Share, maxShare)
	})
}

// withoutOutsideLinks returns c with only the links that the market dispatches, and those of the rest that take part.
func (c *Case) withoutOutsideLinks(regionOf map[int]int, outside []int) (_ *Case, held []OutsideLink) {
	rest, takesPart := *c, map[int]bool{}
	rest.Links, rest.Remarks = nil, slices.Clip(c.Remarks)
	for _, b := range c.Buses {
		takesPart[b.ID] = !b.Isolated
	}
	for _, l := range c.Links {
		from, to := regionOf[l.From], regionOf[l.To]
		switch {
		case !slices.Contains(outside, from) && !slices.Contains(outside, to):
			rest.Links = append(rest.Links, l)
		case takesPart[l.From] && takesPart[l.To]:
			held = append(held, OutsideLink{Link: l.Between(from, to), ScheduledMW: l.ScheduledMW})
			rest.Remarks = append(rest.Remarks, fmt.Sprintf("link %d has an end outside the pool, so it is held at its schedule, %g MW, "+
				"as far as its status and limits allow", l.ID, l.ScheduledMW))
		}
	}
	return &rest, held
}

// placeEnds fills in a link's Ends, once the networks have been described.
func (x *Reduction) placeEnds(l *OutsideLink) {
	for side, bus := range l.Buses() {
		end, network := &l.Ends[side], find(x.Case.Outside, l.Regions()[side])
		if network == nil {
			end.Shares = []Gateway{{bus, 1}}
		}
		if !x.joined[bus] {
			continue
		}
		if l.FromRegion != l.ToRegion {
			end.Network = network.ID
		}
		shares := map[int]float64{bus: 1}
		x.ward.fold(shares)
		for _, g := range network.Gateways {
			shares[g.Bus] -= g.Share
		}
		for _, gateway := range x.gateways {
			if shares[gateway] != 0 {
				end.Shares = append(end.Shares, Gateway{gateway, shares[gateway]})
			}
		}
	}
}

// withInnerLinks returns a copy of an outside network in which the links that lie inside it are loads.
func withInnerLinks(network *Region, links []OutsideLink) *Region {
	network = network.Clone()
	for _, l := range links {
		for side, mw := range l.injectionsMW() {
			if l.Regions() == [2]int{network.ID, network.ID} {
				find(network.Buses, l.Buses()[side]).ShuntMW -= mw
			}
		}
	}
	return network
}

// dealOutsideLinks gives a region those that end in it, or all of them if it holds a gateway.
func (c *Case) dealOutsideLinks(r *Region) {
	for _, l := range c.OutsideLinks {
		if len(r.Outside) > 0 || r.hasBus(l.From) || r.hasBus(l.To) {
			l.Ends[0].Shares, l.Ends[1].Shares = r.ownOf(l.Ends[0].Shares), r.ownOf(l.Ends[1].Shares)
			r.OutsideLinks = append(r.OutsideLinks, l)
		}
	}
}
