package pool

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// The loads at the gateways of an outside network add up to its schedule only when they are all there: see grid.Outside.
// So members that an equivalent branch joins are dispatched together, or not at all. With only some of them,
// the pool would serve a load that is nowhere. It cannot put that right by itself, since the network without
// a gateway has another equivalent, and only the operators have the model from which to cut that.

// GatewayPartners lists the regions to which a member region has an equivalent branch. One may be listed twice.
func (r *Roster) GatewayPartners(region int) []int {
	return Derive(r, gatewayPartnersOf)[region]
}

type gatewayPartners map[int][]int

func gatewayPartnersOf(r *Roster) gatewayPartners {
	partners := gatewayPartners{}
	for _, m := range r.Agents {
		for _, tie := range m.Territory.Ties {
			if grid.IsEquivalent(tie.Branch) {
				partners[m.Party.ID] = append(partners[m.Party.ID], tie.Neighbour)
			}
		}
	}
	return partners
}

// CheckGatewaysOf sees that a member region is not dispatched without one of its GatewayPartners.
// dispatched says whether a member is covered or held.
func (r *Roster) CheckGatewaysOf(region int, dispatched func(region int) bool) error {
	for _, partner := range r.GatewayPartners(region) {
		switch {
		case !dispatched(region):
		case r.Member(Agent(partner)) == nil:
			return fmt.Errorf("region %d is not in the pool, and holds a gateway of the same outside network as region %d", partner, region)
		case !dispatched(partner):
			return fmt.Errorf("region %d is undispatched, and holds a gateway of the same outside network as region %d", partner, region)
		}
	}
	return nil
}

// CheckGateways is CheckGatewaysOf for every region.
func (r *Roster) CheckGateways(dispatched func(region int) bool) error {
	for _, region := range slices.Sorted(maps.Keys(Derive(r, gatewayPartnersOf))) {
		if err := r.CheckGatewaysOf(region, dispatched); err != nil {
			return err
		}
	}
	return nil
}

// CheckEquivalent sees that a roster has the whole of one equivalent of the outside networks. It is for whoever
// founds a pool or consents to an amendment. It is no rule of a roster, because older ones must still be read and amended.
func (r *Roster) CheckEquivalent() error {
	if err := r.CheckGateways(func(int) bool { return true }); err != nil {
		return fmt.Errorf("%w: all who hold a gateway must cut their regions again, with that one outside too or isolated in the case, and enrol together", err)
	}
	for _, m := range r.Agents {
		for _, partner := range r.GatewayPartners(m.Party.ID) {
			if m.OutsideModel != r.Member(Agent(partner)).OutsideModel {
				return fmt.Errorf("only one of regions %d and %d names its model of the outside networks: both must cut their regions again, and enrol together", m.Party.ID, partner)
			}
		}
	}
	return nil
}
