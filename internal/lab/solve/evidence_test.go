package solve

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
)

// An accuser may name any two branches, and bring any angles.
func TestNoEvidenceConvictsAnHonestLeaderOfAPair(t *testing.T) {
	for seed := range longtest.Choose[uint64](6, 40) {
		for _, d := range []day{twinPool(seed), awkwardPool(seed)} {
			regions, rng := d.regions(1), rand.New(rand.NewPCG(seed, 1))
			for i := range regions {
				regions[i] = regions[i].Under(d.market, nil)
			}
			pool := new(Pool)
			var last *admm.Update
			var inputs []admm.Input
			out := pool.Interval(t.Context(), regions, Options{Method: bids, Alter: func(_ int, in []admm.Input, u *admm.Update) {
				last, inputs = u, append([]admm.Input(nil), in...)
			}})
			if out.Refusal != nil || last.Slices[0].Disclose {
				continue
			}
			standIns, boundaries := make([]admm.Input, len(regions)), make([]admm.Boundary, len(regions))
			for i, r := range regions {
				_, standIn, _ := pool.regions[r.ID].Result(uint64(out.Rounds))
				standIns[i], boundaries[i] = admm.Input{Region: r.ID, StandIn: standIn, Present: true}, out.Results[i].Boundary
			}
			accuse(regions, pool.solver, rng, func(e *secure.Evidence) {
				if flaw := admm.DisprovePair(inputs, d.market.Contingencies, last, e); flaw != nil {
					t.Errorf("%s: of an honest update: %s", d.name, flaw.What)
				}
				if flaw := admm.DisproveSecure(standIns, d.market.Contingencies, boundaries, e); flaw != nil {
					t.Errorf("%s: of an honest dispatch: %s", d.name, flaw.What)
				}
			})
		}
	}
}

// accuse tries every pair with its true angles, with angles that are off, and under other regions.
func accuse(regions []*grid.Region, s *admm.Solver, rng *rand.Rand, try func(*secure.Evidence)) {
	branches := emergencyRatings(regions)
	for line := range branches {
		for outage := range branches {
			e := s.Evidence(secure.Name{Line: line, Outage: outage, Reverse: rng.IntN(2) == 0})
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
