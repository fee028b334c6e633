package coordinator

import (
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Briefs returns what each region of a dispatch must be shown of the pool's outages. It takes every region's
// stand-in and boundary values, which must be valid and for one equivalent, and the regions that are absent.
// The leader gives no grades, and is given some. A witness gives the leader's, which are checked.
func (s *Solver) Briefs(interval uint64, standIns []*model.StandIn, absent []int, boundaries []model.Boundary, grades [][]contingency.Grade) ([][]contingency.Grade, []*contingency.Brief, error) {
	d := examine.Dispatch{Interval: interval, StandIns: standIns, Absent: absent, Boundaries: boundaries}
	in := d.Inputs()
	n, err := s.networkOf(in)
	if err != nil {
		return nil, nil, err
	}
	views, err := s.survey(&market.Problem{Network: n, In: in, Meter: s.gauge()}) // which needs no rows
	if err != nil {
		return nil, nil, err
	}
	return d.Briefs(&s.screener, views, grades)
}

// Audit checks each region of a dispatch against every outage, with the very code that its agent or its auditors will
// run, and k times their tolerances. It takes what the last call to Briefs took and returned.
func (s *Solver) Audit(standIns []*model.StandIn, absent []int, boundaries []model.Boundary, briefs []*contingency.Brief, k check.ToleranceFactor) error {
	return examine.Dispatch{StandIns: standIns, Absent: absent, Boundaries: boundaries}.Audit(&s.screener, briefs, k)
}
