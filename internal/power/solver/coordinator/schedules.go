package coordinator

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// schedules remembers a replica's last central solve. Later rounds repeat it if their data is the same,
// and a witness compares the leader's schedule with it. It is safe for concurrent use.
type schedules struct {
	mu   sync.Mutex
	last *centralSolve
}

// A centralSolve is the schedule for some disclosures, once a solver has found it.
type centralSolve struct {
	in    []model.Input
	rules grid.Market

	solving sync.Mutex // guards update
	update  *model.Update
}

// get returns the schedule for a market's disclosures. It waits for a solver that is already
// at work on those, and otherwise calls solve. A failure is not remembered, since more time might mend it.
func (c *schedules) get(m *market.Problem, rules grid.Market, solve func() (*model.Update, error)) (u *model.Update, err error) {
	if c == nil { // a solver that is made for one call
		return solve()
	}
	c.mu.Lock()
	if c.last == nil || !c.last.rules.Equal(rules) || !slices.EqualFunc(m.In, c.last.in, sameData) {
		c.last = &centralSolve{in: slices.Clone(m.In), rules: rules}
	}
	entry := c.last
	c.mu.Unlock()

	entry.solving.Lock()
	defer entry.solving.Unlock()
	if entry.update == nil {
		entry.update, err = solve()
	}
	return entry.update, err
}

// sameData reports whether two inputs to a central solve say the same.
func sameData(a, b model.Input) bool {
	return a.Interval == b.Interval && a.StandIn == b.StandIn && (a.StandIn != nil ||
		slices.Equal(a.Equivalent.Buses, b.Equivalent.Buses) && a.Report.Disclosure.Equal(b.Report.Disclosure))
}
