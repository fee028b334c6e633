package contingency

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

func TestACapacitorMayLeaveAsLittleAsTheWeakestLink(t *testing.T) {
	for leftMWPerRad, usable := range map[float64]bool{500: true, 10: true, 2 * weakMWPerRad: true, weakMWPerRad / 2: false} {
		regions := []Equivalent{{Region: 1, Buses: []int{1}}, {Region: 2, Buses: []int{2}}}
		for i, mwPerRad := range []float64{1000, leftMWPerRad - 1000} {
			b := grid.Branch{ID: 1 + i, From: 1, To: 2, InService: true, MWPerRad: mwPerRad}
			regions[0].Ties = append(regions[0].Ties, grid.Tie{Branch: b, Neighbour: 2})
			regions[1].Ties = append(regions[1].Ties, grid.Tie{Branch: b, Neighbour: 1})
		}
		view := View{TieRateMW: func(int) float64 { return 100 }}
		var c Screener
		err := c.Use(regions, []View{view, view}, grid.Contingencies{All: true})
		if usable != (err == nil) {
			t.Fatalf("with %g MW/rad left: %v", leftMWPerRad, err)
		}
		if !usable {
			continue
		}
		if pairs := c.Describe([]Name{{Line: 1, Outage: 2}}); len(pairs) != 1 || math.Abs(pairs[0].Factor-1) > 1e-11 {
			t.Errorf("with %g MW/rad left, the line does not take all of the capacitor's flow: %+v", leftMWPerRad, pairs)
		}
	}
}

// A leader could use any allowance to loosen one of two twins.
func TestAWitnessDoubtsAFactorThatIsWrongInItsLastBit(t *testing.T) {
	regions := []Equivalent{{Region: 1, Buses: []int{1}}, {Region: 2, Buses: []int{2}}}
	for i, mwPerRad := range []float64{5000, 1000, 700} {
		b := grid.Branch{ID: 1 + i, From: 1, To: 2, InService: true, MWPerRad: mwPerRad}
		regions[0].Ties = append(regions[0].Ties, grid.Tie{Branch: b, Neighbour: 2})
		regions[1].Ties = append(regions[1].Ties, grid.Tie{Branch: b, Neighbour: 1})
	}
	view := View{TieRateMW: func(int) float64 { return 100 }}
	var c Screener
	if err := c.Use(regions, []View{view, view}, grid.Contingencies{All: true}); err != nil {
		t.Fatal(err)
	}
	truth := c.Describe([]Name{{Line: 2, Outage: 1}})[0]
	for _, factor := range []float64{truth.Factor, math.Nextafter(truth.Factor, 0), math.Nextafter(truth.Factor, 1)} {
		pair, doubted := truth, false
		pair.Factor = factor
		c.Vouch([]Pair{pair}, func(Pair, float64) { doubted = true })
		if doubted != (factor != truth.Factor) {
			t.Errorf("a factor of %v for %v is doubted: %t", factor, truth.Factor, doubted)
		}
	}
}

// The loss of the first of three ties leaves the other two, which all but cancel.
func TestALeaderIsNamedForABrokenPairUnlessItsOutageIsSingular(t *testing.T) {
	for factor, named := range map[float64]bool{MostFactor / 4: true, maxFactor * 2: false} {
		regions := []Equivalent{{Region: 1, Buses: []int{1}}, {Region: 2, Buses: []int{2}}}
		for i, mwPerRad := range []float64{5000, 1000, 1000/factor - 1000} {
			b := grid.Branch{ID: 1 + i, From: 1, To: 2, InService: true, MWPerRad: mwPerRad}
			regions[0].Ties = append(regions[0].Ties, grid.Tie{Branch: b, Neighbour: 2})
			regions[1].Ties = append(regions[1].Ties, grid.Tie{Branch: b, Neighbour: 1})
		}
		view, all, pair := View{TieRateMW: func(int) float64 { return 100 }}, grid.Contingencies{All: true}, Name{Line: 2, Outage: 1}
		var c Screener
		if err := c.Use(regions, []View{view, view}, all); err != nil || c.Real(pair) != named {
			t.Fatalf("at a factor of %g the pair is real: %v (%v)", factor, c.Real(pair), err)
		}
		proof := Case{Evidence: c.Evidence(pair), Equivalents: regions, Views: [2]View{view, view}, Contingencies: all}
		give := giveOf(func(int) float64 { return 0 })
		if broken := proof.Broken([]sparse.Vector{{Coarse: []float64{0.01}}, {Coarse: []float64{0}}}, give); (broken != "") != named {
			t.Errorf("at a factor of %g the proof says %q", factor, broken)
		}
	}
}

// A region with a thousand breakers could otherwise have each opened again for every region that is shown it.
func TestAReplicaOpensABreakerOnceForAllItsAudits(t *testing.T) {
	regions := []Equivalent{{Region: 1, Buses: []int{1}}, {Region: 2, Buses: []int{2}}}
	for i, mwPerRad := range []float64{1e8, 1000, 700} {
		b := grid.Branch{ID: 1 + i, From: 1, To: 2, InService: true, MWPerRad: mwPerRad}
		regions[0].Ties = append(regions[0].Ties, grid.Tie{Branch: b, Neighbour: 2})
		regions[1].Ties = append(regions[1].Ties, grid.Tie{Branch: b, Neighbour: 1})
	}
	view, all := View{TieRateMW: func(int) float64 { return 100 }}, grid.Contingencies{All: true}
	var c Screener
	if err := c.Use(regions, []View{view, view}, all); err != nil {
		t.Fatal(err)
	}
	replica, agent := Audit{Patch: c.Patch(1), budget: new(Budget)}, Audit{Patch: c.Skeleton().Patch(1, &view, all), budget: new(Budget)}
	breaker := Excerpt{Outages: []Outage{{Line: Line{Branch: 1}, Grade: 1}}}
	ours, _ := replica.describe(breaker)
	theirs, _ := agent.describe(breaker)
	if *replica.budget != 0 || *agent.budget == 0 || ours[0].gain != theirs[0].gain {
		t.Errorf("a replica takes %d solves for a gain of %v, and an agent %d for %v", -*replica.budget, ours[0].gain, -*agent.budget, theirs[0].gain)
	}
}

// giveOf is that of pairs which give way only by their lines' overloads.
func giveOf(overMW func(line int) float64) Give {
	return Give{OverMW: overMW, RelaxationMW: func(int, int, float64) float64 { return 0 }}
}
