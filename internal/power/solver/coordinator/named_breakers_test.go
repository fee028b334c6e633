package coordinator

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

func countOf(iv *interval) (sum contingency.Count) {
	for _, b := range iv.boundaries {
		n := b.Listing().Count
		sum.Checked, sum.Skipped, sum.Singular = sum.Checked+n.Checked, sum.Skipped+n.Skipped, sum.Singular+n.Singular
	}
	return sum
}

// The independent check opens the branches of each contingency, and solves what is left.
func TestNamedContingenciesThatOpenBreakersAreGuardedAgainst(t *testing.T) {
	longtest.Medium(t)
	for _, reactancePU := range []float64{1e-6, 1e-10, 1e-13, 0} {
		t.Run(fmt.Sprint(reactancePU), func(t *testing.T) {
			t.Parallel()
			// Seed 38 opens three breakers at one bus, in a loop of breakers that crosses a border.
			for seed := uint64(32); seed < longtest.Choose[uint64](48, 128); seed++ {
				data, twin := withBreakers(int(seed), reactancePU)
				for _, regions := range [][]*grid.Region{data, twin} {
					withNamed(priced(regions), 2*seed+1)
					for _, r := range regions {
						r.ContingencyPriceCap = 2000
						for i := range r.Lines {
							r.Lines[i].EmergencyMW = 1.2 * r.Lines[i].LimitMW
						}
						for i := range r.Ties {
							r.Ties[i].EmergencyMW = 1.2 * r.Ties[i].LimitMW
						}
					}
					if seed%3 == 0 {
						losing(regions, gridtest.RandomLosses(regions, seed))
					}
				}
				p := judgedAs(twin)
				for turn := range min(2, len(data)) {
					p.absent = map[int]bool{data[0].ID: turn == 1}
					if iv, err := p.play(data); err != nil || countOf(iv).Singular > 0 {
						t.Errorf("seed %d, interval %d: %+v, %v", seed, turn+1, countOf(iv), err)
						break
					}
				}
			}
		})
	}
}

func TestAnOutageIsGuardedAgainstAlikeWhetherOrNotItIsNamed(t *testing.T) {
	for _, c := range []struct{ capacitorPU, lostPU float64 }{{-0.19, 0.1}, {-0.19996, 0.1}, {-0.199996, 0.1}, {-0.19996, 0}, {0.1, 0}, {-0.2, 0.1}} {
		for _, regions := range [][]int{{1, 1, 2}, {1, 2, 3}, {1, 1, 1}, {1, 2, 1}} {
			t.Run(fmt.Sprint(c, regions), func(t *testing.T) {
				solve := func(under grid.Contingencies) *interval {
					branches := []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(1, 3, c.capacitorPU, 0), sketchedLine(1, 3, c.lostPU, 0)}
					branches[0].EmergencyMW, branches[1].EmergencyMW = 30, 25
					data := priced(sketch{regions: regions, loadsMW: []float64{0, 0, 100}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 3, C1: 50}}, branches: branches}.split())
					for _, r := range data {
						r.Contingencies = under
					}
					p := newTestPool()
					p.unjudged = true
					return p.solve(t, data)
				}
				single, named := solve(grid.Contingencies{Branches: []int{4}}), solve(grid.Contingencies{Named: []grid.NamedContingency{{Branches: []int{4}}}})
				wantNear(t, "the cheap unit", named.dispatch.MW[1], single.dispatch.MW[1], 1e-5)
				if countOf(named) != countOf(single) {
					t.Errorf("the count is %+v, and for the single outage %+v", countOf(named), countOf(single))
				}
			})
		}
	}
}

// The unit at bus 2 is lost, and all its output then comes over a tie of 60 MW.
func TestAVastUnitIsPickedUpByATinyOne(t *testing.T) {
	tie := sketchedLine(1, 2, 0.1, 0)
	tie.EmergencyMW = 60
	data := priced(sketch{regions: []int{1, 2}, loadsMW: []float64{0, 100}, gens: []grid.Gen{{Bus: 1, C1: 50}, {Bus: 2, C1: 10}}, branches: []grid.CaseBranch{tie}}.split())
	for i, maxMW := range []float64{0.0009, 1e7} {
		data[i].Gens[0].MaxMW, data[i].ContingencyPriceCap = maxMW, 2000
	}
	p := newTestPool()
	p.unjudged = true
	iv := p.solve(t, losing(data, []grid.NamedContingency{{Gens: []int{2}}}))
	wantNear(t, "the overload", iv.security(data).OverMW[1], 40, 1e-3)
	if n := countOf(iv); n.Checked != 1 {
		t.Errorf("the count is %+v", n)
	}
}
