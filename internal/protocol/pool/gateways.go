package pool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// The loads at the gateways of an outside network add up only when they are all there: see grid.Outside. With only
// some of them, the pool would serve a load that is nowhere. So a member enrols its gateways, and they stay in every
// dispatch, even one in which the member itself is undispatched.

// Gateways are a member's part of the outside networks, as those are while they export nothing.
type Gateways struct {
	Loads []grid.Load `json:"loads"`           // ascending
	Lines []Tie       `json:"lines,omitempty"` // the equivalent branches among them; the member is each one's Neighbour
}

// Describe fills in all that an enrolment says of a region, but for its names.
func (m *Member) Describe(r *grid.Region) {
	m.Territory, m.OutsideModel, m.Gateways = TerritoryOf(r), r.OutsideModel(), gatewaysOf(r)
	m.Register, m.OutsideLinks, m.NotBefore = RegisterOf(r), outsideLinksOf(r), r.Register.NotBefore
}

func gatewaysOf(r *grid.Region) (g Gateways) {
	isGateway := map[int]bool{}
	for _, l := range r.LoopFlow() {
		isGateway[l.Bus] = true
		g.Loads = append(g.Loads, grid.Load{Bus: l.Bus, MW: cmp.Or(l.MW, 0)}) // not every reader of JSON keeps the sign of a zero
	}
	for _, l := range r.Lines {
		if grid.IsEquivalent(l.ID) && isGateway[l.From] && isGateway[l.To] {
			g.Lines = append(g.Lines, outline(grid.Tie{Branch: l, Neighbour: r.ID}))
		}
	}
	return g
}

// Equal reports whether two members' gateways are the same.
func (g *Gateways) Equal(other *Gateways) bool {
	return slices.Equal(g.Loads, other.Loads) && slices.Equal(g.Lines, other.Lines)
}

func (g *Gateways) Code(c *wire.Coder) {
	wire.Each(c, &g.Loads, maxEquipment, func(c *wire.Coder, l *grid.Load) {
		wire.Uint(c, &l.Bus)
		c.Float(&l.MW)
	})
	wire.List(c, &g.Lines, maxEquipment)
	if len(g.Loads) == 0 {
		c.Fail("an empty list of gateways is not left out")
	}
}

// checkOwnGateways sees that a member's gateways are its own equipment.
func (m *Member) checkOwnGateways() error {
	t, g := &m.Territory, &m.Gateways
	if len(g.Loads) == 0 && len(g.Lines) > 0 {
		return errors.New("it has lines between gateways, and no gateways")
	}
	for _, load := range g.Loads {
		if !t.HasBus(load.Bus) || math.Abs(load.MW) > grid.MaxMW {
			return fmt.Errorf("gateway %d must be its own bus, with a load that a bus can have", load.Bus)
		}
	}
	for _, l := range g.Lines {
		own := t.hasLine(l.Branch) && t.HasBus(l.From) && t.HasBus(l.To)
		if !own || l.Neighbour != m.Party.ID || !grid.IsEquivalent(l.Branch) {
			return fmt.Errorf("branch %d between its gateways must be its own line, and an equivalent one", l.Branch)
		}
	}
	return nil
}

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

type gatewayHolders []int

func gatewayHoldersOf(r *Roster) (regions gatewayHolders) {
	for _, m := range r.Agents {
		isEquivalent := func(t Tie) bool { return grid.IsEquivalent(t.Branch) }
		if m.OutsideModel != "" || len(m.Gateways.Loads) > 0 || slices.ContainsFunc(m.Territory.Ties, isEquivalent) {
			regions = append(regions, m.Party.ID)
		}
	}
	return regions
}

// CheckStated sees that a member speaks as a gateway's holder only if it is one.
func (r *Roster) CheckStated(region int, f grid.OutsideFigures) error {
	if f.OfAHolder() && !slices.Contains(Derive(r, gatewayHoldersOf), region) {
		return errors.New("it gives the export of an outside network, and has enrolled no gateway")
	}
	return nil
}

// RuledWith lists, in order, a region with some figures and the members whose own can bear on its ruling: see grid.Rule.
func (r *Roster) RuledWith(region int, stated grid.OutsideFigures) []int {
	if stated.IsZero() && len(r.GatewayPartners(region)) == 0 {
		return nil
	}
	group := append([]int{region}, Derive(r, gatewayHoldersOf)...)
	for i := 0; stated.OfAHolder() && i < len(stated.Ends); i++ {
		group = append(group, stated.Ends[i].Region)
	}
	slices.Sort(group)
	return slices.DeleteFunc(slices.Compact(group), func(id int) bool { return r.Member(Agent(id)) == nil })
}

// CheckGatewaysOf sees that a dispatch with a member region's gateways has those of its GatewayPartners too. Only
// enrolments from before format 3 can fail that. dispatched says whether a member is covered or held.
func (r *Roster) CheckGatewaysOf(region int, dispatched func(region int) bool) error {
	hasGateways := func(region int) bool { return r.KeepsGateways(region) || dispatched(region) }
	for _, partner := range r.GatewayPartners(region) {
		switch {
		case !hasGateways(region):
		case r.Member(Agent(partner)) == nil:
			return fmt.Errorf("region %d is not in the pool, and holds a gateway of the same outside network as region %d", partner, region)
		case !hasGateways(partner):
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
	return r.checkLoopFlow()
}

// checkLoopFlow sees that the gateways' loads add up to nothing, once all are enrolled. A
// member could otherwise enrol a vast one and stay away, and the others would have to serve it first.
func (r *Roster) checkLoopFlow() error {
	const roundingMW = 0.01
	sumMW := 0.0
	for _, m := range r.Agents {
		if len(m.Gateways.Loads) == 0 && (m.OutsideModel != "" || len(r.GatewayPartners(m.Party.ID)) > 0) {
			return nil
		}
		for _, load := range m.Gateways.Loads {
			sumMW += load.MW
		}
	}
	if math.Abs(sumMW) > roundingMW {
		return fmt.Errorf("the loads at the gateways add up to %.6g MW, and not to 0: all who hold one must cut their regions from the same case, and enrol together", sumMW)
	}
	return nil
}

// CheckNewGateways sees that the pool could go on while any of some members, who have just enrolled, is undispatched.
func (r *Roster) CheckNewGateways(enrolled []*Member) error {
	for _, m := range enrolled {
		if r.IsFormat1or2() || m.Party.IsReplica() || len(r.GatewayPartners(m.Party.ID)) == 0 {
			continue
		}
		if _, err := r.gatewayStandIn(m); err != nil {
			return fmt.Errorf("%s shares an outside network, and must enrol its gateways again: %w", m.Party, err)
		}
	}
	return nil
}

// CheckChangedGateways sees that a member enrols other gateways than it had before only together with its GatewayPartners.
// Those figures all follow from one model, and their sum shows little: a false load can cancel at a bus that no stand-in has.
func (r *Roster) CheckChangedGateways(before *Roster, enrolled []*Member) error {
	for _, m := range enrolled {
		old := before.Member(m.Party)
		if old == nil || len(old.Gateways.Loads) == 0 || old.Gateways.Equal(&m.Gateways) {
			continue
		}
		for _, partner := range r.GatewayPartners(m.Party.ID) {
			if !slices.ContainsFunc(enrolled, func(m *Member) bool { return m.Party == Agent(partner) }) {
				return fmt.Errorf("%s changes its gateways, and region %d does not enrol: all who hold one must cut their regions again, and enrol together", m.Party, partner)
			}
		}
	}
	return nil
}
