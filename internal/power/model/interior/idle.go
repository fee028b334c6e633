package interior

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// HidesBusyBus reports whether the stand-in calls a bus idle at which the region's own figures make or take power.
// A named contingency that cuts such a bus off would be guarded against with a branch left closed, and so limit the neighbours' lines.
func (s Status) HidesBusyBus() bool {
	f := &s.StandIn.Frozen
	if len(f.Idle) == 0 {
		return false
	}
	study, err := Study(f.Wiring, f.Equivalent.Region, f.Equivalent.Ties)
	if err != nil { // no stand-in with such a network opens
		return false
	}
	n := study.network
	idle := func(bus int) bool {
		at := n.Index(bus)
		return at >= 0 && f.Idle.Has(at)
	}
	return slices.ContainsFunc(s.activeBuses(), idle) || s.idleBusesInject(n)
}

// activeBuses lists those that have a unit running. Whether a link makes a bus busy is not for its region to say: see model.HVDC.Terminals.
func (s Status) activeBuses() (buses []int) {
	for i, g := range s.Outputs.Gens {
		if g.MW != 0 {
			buses = append(buses, s.GenBuses[i])
		}
	}
	return buses
}

// idleBusesInject reports whether those of some piece make or take more than all its losses.
func (s Status) idleBusesInject(n *Network) bool {
	const rounding = 1e-9
	shiftsMW, told := n.Withdrawals(new(grid.Region)), s.Boundary.Losses.Published()
	unservedMW := map[int]float64{} // an idle bus can be short, or have a surplus, for a unit that is on a lead
	for _, v := range s.Outputs.Shortages {
		unservedMW[v.Bus] += v.MW
	}
	for _, v := range s.Outputs.Surpluses {
		unservedMW[v.Bus] -= v.MW
	}
	sizesMW := make([]float64, len(s.Boundary.Buses)) // by each piece's first
	for at, home := range n.Homes() {
		if s.StandIn.Idle.Has(at) {
			mw := s.StandIn.BusMW[at] - shiftsMW[at] - unservedMW[n.Buses[at]]
			sizesMW[home] += max(0, math.Abs(mw)-float64(rounding*math.Abs(shiftsMW[at])))
		}
	}
	for home, mw := range sizesMW {
		if mw > leastLiveMW+float64((1+rounding)*math.Abs(told.At(home).TakenMW())) {
			return true
		}
	}
	return false
}
