package pool

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// UndispatchedStandIn takes the place of a region that has signed and enrolled none. It is empty, unless the region shares
// an outside network with others. It then has the gateways that the region enrolled, and the ties that end there.
func (r *Roster) UndispatchedStandIn(region int) *model.StandIn {
	if s := Derive(r, gatewayStandInsOf)[region]; s != nil {
		return s
	}
	return model.EmptyStandIn(region)
}

// KeepsGateways reports whether a region's UndispatchedStandIn is not empty.
func (r *Roster) KeepsGateways(region int) bool { return Derive(r, gatewayStandInsOf)[region] != nil }

// HasNetwork reports whether any of a region's buses stay in a dispatch that leaves it undispatched.
func (r *Roster) HasNetwork(region int) bool {
	return r.Enrolled(region) != nil || r.KeepsGateways(region)
}

type gatewayStandIns map[int]*model.StandIn

func gatewayStandInsOf(r *Roster) gatewayStandIns {
	standIns := gatewayStandIns{}
	for region := range Derive(r, gatewayPartnersOf) {
		if s, err := r.gatewayStandIn(r.Member(Agent(region))); err == nil {
			standIns[region] = s
		}
	}
	return standIns
}

// gatewayStandIn has the same bits on every processor, so its digest is known to all.
func (r *Roster) gatewayStandIn(m *Member) (*model.StandIn, error) {
	data, err := m.sharedGateways()
	if err != nil {
		return nil, err
	}
	for _, f := range r.InterfacesOf(data.ID) {
		data.Interfaces = append(data.Interfaces, f.Unlimited())
	}
	n, err := interior.NewWithin(data, interior.OrdinaryWork(len(data.Lines)))
	if err != nil {
		return nil, err
	}
	listed := r.Settings.Market.Contingencies
	f := &model.Frozen{
		Equivalent:  *n.Equivalent,
		Angles:      make([]float64, len(n.Equivalent.Buses)),
		Ratings:     interior.Ratings(data, n),
		Wiring:      &model.Wiring{Buses: n.Buses, Lines: data.Lines, Screened: listed.On(), Listed: interior.ListedOf(listed, data.Lines)},
		BusMW:       n.Withdrawals(data),
		LineRatings: make([]model.Rating, len(data.Lines)),
		GivesWay:    !r.DeclaresTiesOpen(data.ID),
	}
	f.InjectionsMW = n.Spread(n.Vector(slices.Clone(f.BusMW)), sparse.Vector{})
	return interior.Open(f)
}

// sharedGateways is a region of those of a member's gateways that equivalent branches join to another member's.
func (m *Member) sharedGateways() (*grid.Region, error) {
	var queue []int
	for _, tie := range m.Territory.Ties {
		if grid.IsEquivalent(tie.Branch) {
			queue = append(queue, m.Territory.ownEnd(tie))
		}
	}
	next, shared := map[int][]int{}, map[int]bool{}
	for _, l := range m.Gateways.Lines {
		next[l.From] = append(next[l.From], l.To)
		next[l.To] = append(next[l.To], l.From)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if bus := queue[0]; !shared[bus] {
			shared[bus] = true
			queue = append(queue, next[bus]...)
		}
	}
	data := &grid.Region{ID: m.Party.ID}
	for _, load := range m.Gateways.Loads {
		if shared[load.Bus] {
			data.Buses = append(data.Buses, grid.Bus{ID: load.Bus, LoadMW: load.MW})
		}
	}
	if len(data.Buses) < len(shared) {
		return nil, fmt.Errorf("%d of its gateways have no load", len(shared)-len(data.Buses))
	}
	for _, l := range m.Gateways.Lines {
		if shared[l.From] {
			data.Lines = append(data.Lines, l.closed())
		}
	}
	for _, tie := range m.Territory.Ties {
		if shared[m.Territory.ownEnd(tie)] {
			data.Ties = append(data.Ties, grid.Tie{Branch: tie.closed(), Neighbour: tie.Neighbour})
		}
	}
	return data, data.Validate()
}

func (t *Territory) ownEnd(tie Tie) int {
	if t.HasBus(tie.From) {
		return tie.From
	}
	return tie.To
}

// closed is the branch in service, with no rating.
func (t Tie) closed() grid.Branch {
	return grid.Branch{ID: t.Branch, From: t.From, To: t.To, InService: true, MWPerRad: t.MWPerRad, ShiftMW: t.ShiftMW}
}
