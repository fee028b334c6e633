package contingency

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// The network stays, so sightings last while flows creep and ratings fall. Now and then one region states
// absurd flows, or none, or only half of its sheet, and then tells the truth again.
func TestNoSightingHidesAPairWhateverARegionHasStated(t *testing.T) {
	give := Give{OverMW: func(int) float64 { return 0 }, RelaxationMW: func(int, int, float64) float64 { return 0 }}
	for seed := range uint64(2) {
		q, c, spared := newQuilt(seed), new(Screener), 0
		injectedMW, creepMW := make([]float64, len(q.regions)*quiltBuses), make([]float64, len(q.regions)*quiltBuses)
		for bus := range injectedMW {
			injectedMW[bus], creepMW[bus] = 30*q.NormFloat64(), 0.5*q.NormFloat64()
		}
		for step := range 24 {
			views, liar, lie := q.views(), q.IntN(len(q.regions)), step%8
			if lie == 3 {
				v := &views[liar]
				v.Sheet, v.RatesMW = v.Sheet[:len(v.Sheet)/2], v.RatesMW[:len(v.Sheet)/2]
			}
			if err := c.Use(q.regions, views, grid.Contingencies{All: true}); err != nil {
				t.Fatal(err)
			}
			for bus := range injectedMW {
				injectedMW[bus] += creepMW[bus]
			}
			solved := slices.Clone(injectedMW)
			c.skeleton.factor.Solve(solved, nil)
			var angles []sparse.Vector
			var localMW [][]float64
			for i, v := range views {
				angles, localMW = append(angles, sparse.Plain(solved[i*quiltBuses:][:quiltBuses])), append(localMW, make([]float64, len(v.Sheet)))
			}
			switch lie {
			case 5:
				localMW[liar] = nil
			case 7:
				localMW[liar][0] = math.Pow(10, 1+5*q.Float64())
			}
			f := c.Flow(angles, localMW, give)
			for regionIndex, p := range c.patches {
				for i, w := range p.watches {
					id, flowMW := p.branches[i].id, math.Abs(f.mw[regionIndex][i])
					if step == 0 {
						q.ratesMW[id] = 1.25*flowMW + math.Pow(10, 2.5*q.Float64()-1)
					} else if q.IntN(20) == 0 {
						q.ratesMW[id] *= 0.9
					}
					for _, n := range w.near {
						if n.seen.spares(n.reach, float32(nearlyFull*q.ratesMW[id]-flowMW), c.grownMW[n.index]) {
							spared++
						}
					}
				}
			}
			if step == 0 { // which only sets the ratings
				continue
			}
			got, want := f.Screen(), f.screenEveryPair()
			same := func(a, b Finding) bool { return a.Line == b.Line && within(1e-6, a.BreachMW-b.BreachMW) }
			if !slices.EqualFunc(got, want, same) {
				t.Fatalf("seed %d, step %d: the screener finds %d pairs, and brute force %d, or others", seed, step, len(got), len(want))
			}
		}
		if spared < 5000 {
			t.Errorf("seed %d: sightings could spare only %d looks", seed, spared)
		}
	}
}
