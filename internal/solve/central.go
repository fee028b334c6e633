package solve

import (
	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
)

// central is an admm.Screening. It plays a cold interval under a guard of its own, with the solver's
// copies for regions. In a real pool the ratings would come with the disclosures.
type central struct {
	ratesMW map[int]float64
	data    []*grid.Region

	guard   *Guard
	session *session
}

func (c *central) Begin(s *admm.Solver, copies []*admm.Region, in []admm.Input) {
	c.guard, c.session = NewGuard(c.ratesMW), &session{data: c.data, regions: copies, solver: s, inputs: in}
	c.guard.begin(c.session)
}

func (c *central) Opened() error {
	if err := c.report(); err != nil {
		return err
	}
	return c.guard.opened(c.session)
}

func (c *central) report() error {
	return c.session.eachRegion(func(i int) error { return c.guard.report(c.session, i) })
}

func (c *central) Clear(clear func() (*admm.Update, error)) (*admm.Update, error) {
	c.guard.clear = func(*admm.Solver, []admm.Input) (*admm.Update, error) { return clear() }
	u, err := c.guard.solve(c.session)
	c.session.round++
	return u, err
}

func (c *central) Answered(settled bool) bool {
	return c.report() == nil && c.guard.answered(c.session, settled) && settled
}

// giveWay follows a request for the regions' data, or the schedule that comes of it.
func (g *Guard) giveWay(s *session, u *admm.Update) {
	switch {
	case u.Slices[0].Closing: // the briefs need the schedule's flows, and the next interval its pairs
		g.screener = s.solver.Screening.(*central).guard.screener
	case s.solver.Due(s.inputs):
		g.Figures.Central = "the clock ran out"
	default:
		g.Figures.Central = "an auction failed"
	}
}
