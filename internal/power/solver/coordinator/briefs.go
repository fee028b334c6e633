package coordinator

import (
	"runtime"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// Briefs returns what each region of a dispatch must be shown of the pool's outages. It takes every region's
// stand-in and boundary values, which must be valid and for one equivalent, and the regions that are absent.
// The leader gives no grades, and is given some. A witness gives the leader's, which are checked.
func (s *Solver) Briefs(interval uint64, standIns []*model.StandIn, absent []int, boundaries []model.Boundary, grades [][]contingency.Grade) ([][]contingency.Grade, []*contingency.Brief, error) {
	in := make([]model.Input, len(standIns))
	for i, s := range standIns {
		in[i] = model.Input{Region: s.Equivalent.Region, Interval: interval, StandIn: s, Present: !slices.Contains(absent, s.Equivalent.Region),
			Unguarded: boundaries[i].Contingencies.Unguarded, Flooded: boundaries[i].Flooded}
	}
	n, err := s.networkOf(in)
	if err != nil {
		return nil, nil, err
	}
	views, err := s.survey(&market.Problem{Network: n, In: in, Meter: s.gauge()}) // which needs no rows
	if err != nil {
		return nil, nil, err
	}
	u, priced := &model.Update{Slices: make([]model.Slice, len(boundaries))}, make([][]contingency.Priced, len(boundaries))
	for i := range boundaries {
		b := &boundaries[i]
		u.Slices[i], priced[i] = model.Slice{Angles: b.Angles, FineAngles: b.FineAngles, Pricing: b.Pricing, Signals: model.Signals{RelaxationMW: b.RelaxationMW}}, check.PricedPairs(b)
	}
	flow := s.flowAt(u, views)
	flow.TakeBack(parallel.Map(len(boundaries), func(i int) sparse.Vector { return boundaries[i].BackAngles() }))
	if grades == nil {
		grades = flow.Grades()
	}
	briefs, err := flow.Briefs(grades, priced)
	return grades, briefs, err
}

// Audit checks each region of a dispatch against every outage, with the very code that its agent or its auditors will
// run, and k times their tolerances. It takes what the last call to Briefs took and returned.
func (s *Solver) Audit(standIns []*model.StandIn, absent []int, boundaries []model.Boundary, briefs []*contingency.Brief, k check.ToleranceFactor) error {
	all := map[int]*model.Boundary{}
	for i := range boundaries {
		all[boundaries[i].Region] = &boundaries[i]
	}
	const regionsEach = 2
	return parallel.Each(len(briefs), min(len(briefs)/regionsEach, runtime.GOMAXPROCS(0)), func(i int) error {
		b := &boundaries[i]
		audit, err := check.OpenBrief(s.screener.Patch(i), standIns[i], b, all, slices.Contains(absent, b.Region), briefs[i])
		if err != nil {
			return err
		}
		return audit.Check(k)
	})
}
