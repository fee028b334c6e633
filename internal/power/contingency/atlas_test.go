package contingency

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// The two take turns to be first, and now and then the second has other contingencies, or an older network.
func TestScreenersThatShareAnAtlasFindWhatANewOneDoes(t *testing.T) {
	give := Give{OverMW: func(int) float64 { return 0 }, RelaxationMW: func(int, int, float64) float64 { return 0 }}
	q, atlas, all := newQuilt(11), new(Atlas), grid.Contingencies{All: true}
	injectedMW := make([]float64, len(q.regions)*quiltBuses)
	for bus := range injectedMW {
		injectedMW[bus] = 30 * q.NormFloat64()
	}
	var few grid.Contingencies
	for _, v := range q.views() {
		few.Branches = append(few.Branches, v.Sheet[0].Branch)
		for _, l := range v.Sheet {
			q.ratesMW[l.Branch] = 40
		}
	}
	overMW := func(c *Screener, regions []Equivalent, views []View, under grid.Contingencies) (sum float64) {
		if err := c.Use(regions, views, under); err != nil {
			t.Error(err)
			return math.NaN()
		}
		solved := slices.Clone(injectedMW)
		c.skeleton.factor.Solve(solved, nil)
		var angles []sparse.Vector
		var localMW [][]float64
		for i, v := range views {
			angles, localMW = append(angles, sparse.Plain(solved[i*quiltBuses:][:quiltBuses])), append(localMW, make([]float64, len(v.Sheet)))
		}
		for _, found := range c.Flow(angles, localMW, give).Screen() {
			sum += max(found.BreachMW, 0)
		}
		return sum
	}
	agree := func(c *Screener, regions []Equivalent, views []View, under grid.Contingencies) {
		if got, want := overMW(c, regions, views, under), overMW(new(Screener), regions, views, under); want == 0 || !within(1e-6, got-want) {
			t.Errorf("its findings add up to %g MW, and a new screener's to %g", got, want)
		}
	}
	first, second := &Screener{Atlas: atlas}, &Screener{Atlas: atlas}
	for range 4 {
		oldRegions, oldViews := q.regions, q.views()
		q.switchOne()
		views := q.views()
		agree(first, q.regions, views, all)
		parallel.Do(func() { agree(first, q.regions, views, all) }, func() { agree(second, q.regions, views, all) })
		if first.skeleton != second.skeleton || &first.Patch(0).branches[0] != &second.Patch(0).branches[0] {
			t.Error("the second has measured the network again")
		}
		agree(second, q.regions, views, few)
		agree(second, oldRegions, oldViews, all)
		agree(first, q.regions, views, all)
		first, second = second, first
	}
}
