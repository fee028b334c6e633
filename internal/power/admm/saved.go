package admm

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region's term in a proof of infeasibility is what it needs from the others.
// But a city always needs a great deal, and is not at fault when its neighbour
// takes a line out. The last saved dispatch was feasible, so each term is better
// measured from there: a region is credited with the flows and angles that its
// ties had then. The terms still add up to the miss, and one is positive only if
// its region can no longer do what it did. A region whose loads, generators'
// limits and branches are unchanged is therefore never named, whatever others claim.

// A savedFlow is the power flow of the last saved dispatch.
type savedFlow struct {
	*market
	point *point
}

// savedFlow is nil before the first dispatch. A region that has joined since the last
// one had no flows in it, so all that it needs now counts as added.
func (m *market) savedFlow() *savedFlow {
	if !slices.ContainsFunc(m.in, func(in Input) bool { return in.Saved != nil }) {
		return nil
	}
	in := make([]Input, len(m.in))
	for i, now := range m.in {
		in[i] = Input{Region: now.Region, StandIn: cmp.Or(now.StandIn, now.Saved, EmptyStandIn(now.Region))}
	}
	then, err := marketOf(in, grid.Penalties{})
	if err != nil || then.factorise() != nil {
		return nil
	}
	p := then.newPoint()
	for range 2 { // the second pass refines the first
		then.flow(p)
	}
	return &savedFlow{then, p}
}

// A tieEnd is where a tie meets a region, in one market's numbering of buses.
type tieEnd struct {
	input, bus int
	outward    float64 // 1 at the From end, and -1 at the other
}

// endsOf finds a tie's two ends, whether or not it is in service.
func (m *market) endsOf(t *grid.Branch) (ends []tieEnd) {
	for i, e := range m.equivalents {
		if _, listed := findTie(e.Ties, t.ID); !listed {
			continue
		}
		if at, ok := slices.BinarySearch(e.Buses, t.From); ok {
			ends = append(ends, tieEnd{i, m.start[i] + at, 1})
		} else if at, ok := slices.BinarySearch(e.Buses, t.To); ok {
			ends = append(ends, tieEnd{i, m.start[i] + at, -1})
		}
	}
	return ends
}

// measureFromSaved rewrites a finding's terms, if the saved dispatch is known. The
// finding's weights are those of p, divided by scale.
func (m *market) measureFromSaved(f *finding, p *point, scale float64) {
	if f.missMW <= provenMissMW/2 {
		return
	}
	then := m.savedFlow()
	if then == nil {
		return
	}
	f.sinceSaved = true
	net := m.net(p.multipliers)
	tieMW := map[int]float64{} // each tie's own term
	credit := func(t *tie, end tieEnd, perH float64) {
		f.needMW[m.in[end.input].Region] += perH / scale
		tieMW[t.ID] -= perH / scale
	}
	for k := range then.ties { // what the saved exports are worth at these prices
		t := &then.ties[k]
		for _, end := range m.endsOf(&t.Branch) {
			credit(t, end, p.prices[end.bus]*end.outward*then.flowMW(then.point, len(then.roots)+k))
		}
	}
	for k := range m.ties { // and the saved angles, which drive flows through the region's lines
		t, j := &m.ties[k], len(m.roots)+k
		prices, shadow := p.widePrices(), p.multipliers[j]
		gap := prices.At(t.terms[0].Bus).Minus(prices.At(t.terms[1].Bus)).Plus(sparse.Wide{Coarse: net[j]}).Coarse
		for _, end := range then.endsOf(&t.Branch) {
			credit(t, end, -then.point.angles[end.bus]*end.outward*t.MWPerRad*gap)
		}
		if shadow != 0 {
			tieMW[t.ID] -= max(shadow*m.rows[j].lowMW, shadow*m.rows[j].highMW) / scale
		}
		tieMW[t.ID] += gap * t.ShiftMW / scale
	}
	// A sum's limit has counted for the region that gave it. That region now pays for the saved flows
	// of the sum's branches, and their owners are credited with them.
	savedRow := then.branchRows()
	for j := m.firstSum(); j < len(m.rows); j++ {
		r := &m.rows[j]
		for k, part := range r.sum.rows {
			branch, shadow := r.sum.Parts[k].Branch, p.multipliers[j]*r.sum.Parts[k].Weight/scale
			mw := -m.rows[part].shiftMW - m.rows[part].heldMW // which counted with the limit
			if saved, ok := savedRow[branch]; ok {
				mw += then.branchMW(then.point, saved)
			}
			f.needMW[m.in[r.input].Region] += shadow * mw
			if part < m.firstLine[0] {
				tieMW[branch] -= shadow * (mw + m.rows[part].shiftMW)
			} else {
				f.needMW[m.in[m.rows[part].input].Region] -= shadow * mw
			}
		}
	}
	// A tie's term goes to whichever end has switched it, or changed its limit. But an absent region cannot
	// say that its ties have tripped, so a tie that is open there counts for it.
	for i, e := range m.equivalents {
		for k, t := range e.Ties {
			old := slices.Index(then.equivalents[i].Ties, t)
			if old < 0 || then.in[i].ratings().Ties[old].LimitMW != m.in[i].ratings().Ties[k].LimitMW {
				cause := e.Region
				if !t.InService && slices.Contains(absentOf(m.in), t.Neighbour) {
					cause = t.Neighbour
				}
				f.needMW[cause] += max(0, tieMW[t.ID])
			}
		}
	}
}
