package sim

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// One amendment gives region 5's generator to region 4. It becomes dear then, and can fall by 5 MW an interval.
func TestAGeneratorThatChangesOwnerKeepsItsRampWindow(t *testing.T) {
	takeOver := Harm{"takes over a generator", func(w *world, n *node) func() {
		w.amend(&pool.Amendment{Reason: "a sale", Enrol: []*pool.Member{w.enrolment(n, 2), w.enrolment(w.byParty[pool.Agent(5)], 2)}})
		return func() {}
	}}
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := ring(replicas, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(3), What: takeOver})
		s.Intervals, s.Settings.Market = 2, grid.DefaultMarket()
		s.Data = func(interval uint64) []*grid.Region {
			regions := meshed(10)(interval)
			buyer, seller := regions[3], regions[4]
			seller.Gens[0].RampUp, seller.Gens[0].RampDown = 1, 1
			if gen := seller.Gens[0]; interval >= 2 {
				gen.Bus, gen.C1 = 4, 90
				buyer.Gens, seller.Gens = append(buyer.Gens, gen), nil
			}
			return regions
		}
		r := play(t, s, allSaved, covered(4, 2))
		fromMW, toMW := r.Intervals[1].Outcome.Parts[4].Outputs.Gens[0].MW, r.Intervals[2].Outcome.Parts[3].Outputs.Gens[1].MW
		if math.Abs(fromMW-5-toMW) > 1e-3 {
			t.Errorf("the generator went from %g MW to %g MW", fromMW, toMW)
		}
	})
}
