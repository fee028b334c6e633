package solve

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// An accuser may name any two branches, and bring any angles.
func TestNoEvidenceConvictsAnHonestLeaderOfAPair(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range longtest.Choose[uint64](6, 40) {
		for _, d := range []day{twinPool(seed), awkwardPool(seed)} {
			regions, rng := d.regions(1), rand.New(rand.NewPCG(seed, 1))
			for i := range regions {
				regions[i] = regions[i].Under(d.market, nil)
			}
			pool := new(Pool)
			var last *model.Update
			var inputs []model.Input
			out := pool.Interval(t.Context(), regions, Options{Method: bids, Alter: func(_ int, in []model.Input, u *model.Update) {
				last, inputs = u, append([]model.Input(nil), in...)
			}})
			if out.Refusal != nil || last.Slices[0].Disclose {
				continue
			}
			standIns, boundaries := make([]model.Input, len(regions)), make([]model.Boundary, len(regions))
			for i, r := range regions {
				_, standIn, _ := pool.regions[r.ID].Result(uint64(out.Rounds))
				standIns[i], boundaries[i] = model.Input{Region: r.ID, StandIn: standIn, Present: true}, out.Results[i].Boundary
			}
			accuse(regions, pool.solver, rng, func(e *contingency.Evidence) {
				if flaw := check.DisprovePair(inputs, d.market.Contingencies, last, e); flaw != nil {
					t.Errorf("%s: of an honest update: %s", d.name, flaw.What)
				}
				if flaw := check.DisproveSecure(standIns, d.market.Contingencies, boundaries, e); flaw != nil {
					t.Errorf("%s: of an honest dispatch: %s", d.name, flaw.What)
				}
			})
		}
	}
}

// accuse tries every pair with its true angles, with angles that are off, and under other regions.
func accuse(regions []*grid.Region, s *coordinator.Solver, rng *rand.Rand, try func(*contingency.Evidence)) {
	branches := emergencyRatings(regions)
	for line := range branches {
		for outage := range branches {
			e := s.Evidence(contingency.Name{Line: line, Outage: outage, Reverse: rng.IntN(2) == 0})
			try(e)
			scale := []float64{1e-9, 1e-5, 1e-2}[rng.IntN(3)]
			for _, angles := range e.Along {
				for bus := range angles {
					angles[bus] *= 1 + scale*rng.NormFloat64()
				}
			}
			try(e)
			e.Regions[rng.IntN(2)] = regions[rng.IntN(len(regions))].ID
			try(e)
			e.Regions[1] = e.Regions[0]
			try(e)
		}
	}
}
