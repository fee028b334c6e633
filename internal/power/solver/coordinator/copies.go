package coordinator

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/check/examine"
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
	cuts    []*cutGroup    // empty but in the solve that finds them
}

// openCopies opens every region cold, so that nothing that was sent in the rounds
// before has any bearing on the central solve.
func openCopies(m *market.Problem) (*copies, error) {
	return openCopiesUnder(m, grid.Contingencies{})
}

// openCopiesUnder are copies that screen their lines.
func openCopiesUnder(m *market.Problem, contingencies grid.Contingencies) (*copies, error) {
	c := &copies{regions: make([]*region.Copy, len(m.In)), in: slices.Clone(m.In), solver: SolverUnder(grid.Market{Penalties: m.Penalties, Contingencies: contingencies})}
	c.solver.meter = m.Meter
	m.Meter.Add(disclosedBuses(m), market.CopiedBusNs)
	return c, c.each(func(i int, in *model.Input) (err error) {
		c.regions[i], err = examine.ReplaceByCopy(in, m.Ruling(i), c.solver.rules())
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
