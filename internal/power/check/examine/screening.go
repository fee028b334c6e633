package examine

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file sets a screener to work, in the same way for a leader, a witness and whoever verifies a proof.

// Survey shows a screener the inputs of a network, and returns their views.
func Survey(screener *contingency.Screener, n *market.Network, in []model.Input, c grid.Contingencies) ([]contingency.View, error) {
	ratesMW, terminals := market.TieRatesMW(n, in), market.Terminals(n, in)
	views := make([]contingency.View, len(in))
	for i := range in {
		var ok bool
		views[i], ok = in[i].View()
		if !ok {
			return nil, market.ErrInputs
		}
		views[i].TieRateMW, views[i].Terminals = ratesMW, terminals[i]
		if in[i].StandIn == nil && len(c.Named) > 0 {
			views[i].Network = interior.NetworkOf(&in[i])
		}
	}
	return views, screener.Use(model.ForScreening(n.Equivalents), views, c)
}

// FlowAt is the flow at an update's angles, with the local flows of some views.
func FlowAt(screener *contingency.Screener, u *model.Update, views []contingency.View) *contingency.Flow {
	var all model.Pricing
	angles, localMW := make([]sparse.Vector, len(views)), make([][]float64, len(views))
	for i := range views {
		angles[i], localMW[i] = u.Slices[i].WideAngles(), views[i].LocalMW
		all.Sums = append(all.Sums, u.Slices[i].Sums...)
	}
	return screener.Flow(angles, localMW, all.Give(u.Slices[0].RelaxationMW))
}

// A Dispatch has every region's stand-in and boundary values, which must be valid and for one equivalent.
type Dispatch struct {
	Interval   uint64
	StandIns   []*model.StandIn
	Absent     []int // regions
	Boundaries []model.Boundary
}

// Inputs are what a screener must be shown before Briefs.
func (d Dispatch) Inputs() []model.Input {
	in := make([]model.Input, len(d.StandIns))
	for i, s := range d.StandIns {
		in[i] = model.Input{
			Region: s.Equivalent.Region, Interval: d.Interval, StandIn: s, Present: !slices.Contains(d.Absent, s.Equivalent.Region),
		}
	}
	return in
}

// Briefs returns what each region must be shown of the pool's outages. It checks the grades, or works them out if there are none.
func (d Dispatch) Briefs(screener *contingency.Screener, views []contingency.View, grades [][]contingency.Grade) (
	[][]contingency.Grade, []*contingency.Brief, error) {
	u, priced := &model.Update{Slices: make([]model.Slice, len(d.Boundaries))}, make([][]contingency.Priced, len(d.Boundaries))
	for i := range d.Boundaries {
		b := &d.Boundaries[i]
		u.Slices[i] = model.Slice{Angles: b.Angles, FineAngles: b.FineAngles, Pricing: b.Pricing, Signals: model.Signals{RelaxationMW: b.RelaxationMW}}
		priced[i] = check.PricedPairs(b)
	}
	flow := FlowAt(screener, u, views)
	flow.TakeBack(parallel.Map(len(d.Boundaries), func(i int) sparse.Vector { return d.Boundaries[i].BackAngles() }))
	if grades == nil {
		grades = flow.Grades()
	}
	briefs, err := flow.Briefs(grades, priced)
	return grades, briefs, err
}

// Audit checks each region against every outage, with the very code that its agent or its auditors will
// run, and k times their tolerances. It takes what Briefs has just returned.
func (d Dispatch) Audit(screener *contingency.Screener, briefs []*contingency.Brief, k check.ToleranceFactor) error {
	all := map[int]*model.Boundary{}
	for i := range d.Boundaries {
		all[d.Boundaries[i].Region] = &d.Boundaries[i]
	}
	if briefs == nil { // the pool has no contingencies, though the screener may remember some
		return nil
	}
	errs := make([]error, len(briefs))
	screener.EachRegion(func(i int) {
		b := &d.Boundaries[i]
		audit, err := check.OpenBrief(screener.Patch(i), d.StandIns[i], b, all, slices.Contains(d.Absent, b.Region), briefs[i])
		if err == nil {
			err = audit.Check(k)
		}
		errs[i] = err
	})
	return cmp.Or(errs...)
}
