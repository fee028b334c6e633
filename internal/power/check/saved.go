package check

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region's term in a proof of infeasibility is what it needs from the others.
// But a city always needs a great deal, and is not at fault when its neighbour
// takes a line out. The last saved dispatch was feasible, so each term is better
// measured from there: a region is credited with the flows and angles that its
// ties had then. The terms still add up to the miss, and one is positive only if
// its region can no longer do what it did. A region whose loads, generators'
// limits, branches and links are unchanged is therefore never named, whatever others claim.

// A savedFlow is the power flow of the last saved dispatch.
type savedFlow struct {
	*market.Problem
	point *market.Point
}

// savedFlowOf is nil before the first dispatch. A region that has joined since the last
// one had no flows in it, so all that it needs now counts as added.
func savedFlowOf(m *market.Problem) *savedFlow {
	if !slices.ContainsFunc(m.In, func(in model.Input) bool { return in.Saved != nil }) {
		return nil
	}
	in := make([]model.Input, len(m.In))
	for i, now := range m.In {
		in[i] = model.Input{Region: now.Region, StandIn: cmp.Or(now.StandIn, now.Saved, model.EmptyStandIn(now.Region))}
	}
	then, err := market.New(in, grid.Penalties{})
	if err != nil || then.Factorise() != nil {
		return nil
	}
	p := then.NewPoint()
	for range 2 { // the second pass refines the first
		then.Flow(p)
	}
	return &savedFlow{then, p}
}

// A tieEnd is where a tie meets a region, in one market's numbering of buses.
type tieEnd struct {
	input, bus int
	outward    float64 // 1 at the From end, and -1 at the other
}

// endsOf finds a tie's two ends, whether or not it is in service.
func endsOf(m *market.Problem, t *grid.Branch) (ends []tieEnd) {
	for i, e := range m.Equivalents {
		if _, listed := model.FindTie(e.Ties, t.ID); !listed {
			continue
		}
		if at, ok := slices.BinarySearch(e.Buses, t.From); ok {
			ends = append(ends, tieEnd{i, m.Start[i] + at, 1})
		} else if at, ok := slices.BinarySearch(e.Buses, t.To); ok {
			ends = append(ends, tieEnd{i, m.Start[i] + at, -1})
		}
	}
	return ends
}

// measureFromSaved rewrites a finding's terms, if the saved dispatch is known. The
// finding's weights are those of p, divided by scale.
func measureFromSaved(m *market.Problem, f *Finding, p *market.Point, scale float64) {
	if f.MissMW <= ProvenMissMW/2 {
		return
	}
	then := savedFlowOf(m)
	if then == nil {
		return
	}
	f.sinceSaved = true
	net := m.Net(p.Multipliers)
	tieMW := map[int]float64{} // each tie's own term
	credit := func(t *market.Tie, end tieEnd, perH float64) {
		f.needMW[m.In[end.input].Region] += perH / scale
		tieMW[t.ID] -= perH / scale
	}
	for k := range then.Ties { // what the saved exports are worth at these prices
		t := &then.Ties[k]
		for _, end := range endsOf(m, &t.Branch) {
			credit(t, end, p.Prices[end.bus]*end.outward*then.FlowMW(then.point, len(then.Roots)+k))
		}
	}
	for k := range m.Ties { // and the saved angles, which drive flows through the region's lines
		t, j := &m.Ties[k], len(m.Roots)+k
		prices, shadow := p.WidePrices(), p.Multipliers[j]
		gap := prices.At(t.Terms[0].Bus).Minus(prices.At(t.Terms[1].Bus)).Plus(sparse.Wide{Coarse: net[j]}).Coarse
		for _, end := range endsOf(then.Problem, &t.Branch) {
			credit(t, end, -then.point.Angles[end.bus]*end.outward*t.MWPerRad*gap)
		}
		if shadow != 0 {
			tieMW[t.ID] -= max(shadow*m.Rows[j].LowMW, shadow*m.Rows[j].HighMW) / scale
		}
		tieMW[t.ID] += gap * t.ShiftMW / scale
	}
	then.measureLinks(m, f, p, scale)
	// A sum's limit has counted for the region that gave it. That region now pays for the saved flows
	// of the sum's branches, and their owners are credited with them.
	savedRow := then.BranchRows()
	for j := m.FirstSum(); j < len(m.Rows); j++ {
		r := &m.Rows[j]
		for k, part := range r.Sum.Rows {
			branch, shadow := r.Sum.Parts[k].Branch, p.Multipliers[j]*r.Sum.Parts[k].Weight/scale
			mw := -m.Rows[part].ShiftMW - m.Rows[part].HeldMW // which counted with the limit
			if saved, ok := savedRow[branch]; ok {
				mw += then.BranchMW(then.point, saved)
			}
			f.needMW[m.In[r.Input].Region] += shadow * mw
			if part < m.FirstLine[0] {
				tieMW[branch] -= shadow * (mw + m.Rows[part].ShiftMW)
			} else {
				f.needMW[m.In[m.Rows[part].Input].Region] -= shadow * mw
			}
		}
	}
	// A tie's term goes to whichever end has switched it, or changed its limit. But an absent region cannot
	// say that its ties have tripped, so a tie that is open there counts for it.
	for i, e := range m.Equivalents {
		for k, t := range e.Ties {
			old := slices.Index(then.Equivalents[i].Ties, t)
			if old < 0 || then.In[i].Ratings().Ties[old].LimitMW != m.In[i].Ratings().Ties[k].LimitMW {
				cause := e.Region
				if !t.InService && slices.Contains(model.AbsentOf(m.In), t.Neighbour) {
					cause = t.Neighbour
				}
				f.needMW[cause] += max(0, tieMW[t.ID])
			}
		}
	}
}

// measureLinks treats the HVDC links as measureFromSaved does the ties. Each has so far counted for its From end.
func (then *savedFlow) measureLinks(m *market.Problem, f *Finding, p *market.Point, scale float64) {
	linkMW := map[int]float64{} // each link's own term
	credit := func(link, region int, perH float64) {
		f.needMW[region] += perH / scale
		linkMW[link] -= perH / scale
	}
	for k := range m.Links {
		if l := &m.Links[k]; l.InService {
			credit(l.ID, l.FromRegion, m.MostEarned(l, p.Prices))
		}
	}
	for _, l := range then.Links {
		for side := 0; l.InService && side < len(l.Ends); side++ {
			i := l.Ends[side].Input
			if bus, kept := slices.BinarySearch(m.Equivalents[i].Buses, l.Buses()[side]); kept {
				credit(l.ID, m.In[i].Region, -p.Prices[m.Start[i]+bus]*l.BaseMW()[side])
			}
		}
	}
	absent := model.AbsentOf(m.In)
	for i, in := range m.In {
		for _, l := range in.Ratings().HVDC {
			end, _ := model.LinkEndOf(l.ID, then.In[i].Ratings(), nil)
			if was := end.Stated; was != nil && was.InService == l.InService && was.MinMW == l.MinMW && was.MaxMW == l.MaxMW {
				continue
			}
			cause := in.Region
			if !l.InService && slices.Contains(absent, l.Across(cause)) {
				cause = l.Across(cause)
			}
			f.needMW[cause] += max(0, linkMW[l.ID])
		}
	}
}
