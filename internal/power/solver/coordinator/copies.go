package coordinator

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// copies are the regions as their disclosures describe them.
type copies struct {
	regions []*region.Copy // nil for one that is absent
	in      []model.Input  // with the copies' reports in place of the disclosures
	solver  *Solver        // of their rounds; it starts from no pairs, so that every replica finds the same
	guard
}

// openCopies opens every region cold, so that nothing that was sent in the rounds
// before has any bearing on the central solve.
func openCopies(m *market.Problem) (*copies, error) {
	return openCopiesUnder(m, grid.Contingencies{})
}

// openCopiesUnder are copies that screen their lines. Only a solve or a witness needs those, and never a proof.
func openCopiesUnder(m *market.Problem, contingencies grid.Contingencies) (*copies, error) {
	c := &copies{regions: make([]*region.Copy, len(m.In)), in: slices.Clone(m.In), solver: SolverUnder(grid.Market{Penalties: m.Penalties, Contingencies: contingencies})}
	c.solver.meter = m.Meter
	m.Meter.Add(disclosedBuses(m), market.CopiedBusNs)
	return c, c.each(func(i int, in *model.Input) error {
		rules := c.solver.rules()
		rules.ReserveRules = in.Reserves
		r, err := region.OpenCopy(in.Report.Disclosure, in.Equivalent, rules)
		if err == nil {
			c.regions[i], in.Equivalent, in.Report, in.Answered = r, r.Region.Network.Equivalent, r.Region.Reported(0), nil
		}
		if err == nil && contingencies.On() {
			in.Lines, in.Wiring = r.Region.Lines(), r.Region.Wiring()
		}
		return err
	})
}

// each does something for every region that is present.
func (c *copies) each(do func(i int, in *model.Input) error) error {
	errs := make([]error, len(c.in))
	dense.InParallel(len(c.in), func(i int) {
		if c.in[i].StandIn == nil {
			errs[i] = do(i, &c.in[i])
		}
	})
	return errors.Join(errs...)
}
