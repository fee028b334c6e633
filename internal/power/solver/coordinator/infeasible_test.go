package coordinator

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// Each of these makes the ring infeasible by so many MW, or leaves that much
// to spare if it is negative.
var shortages = map[string]func(data []*grid.Region, mw float64){
	"load exceeds": func(data []*grid.Region, mw float64) { data[2].Buses[0].LoadMW = 370 + mw },
	"can produce exceeds": func(data []*grid.Region, mw float64) {
		data[0].Gens[0].MinMW, data[0].Gens[0].MaxMW = 180+mw, 2000
	},
	"island of bus 4": func(data []*grid.Region, mw float64) {
		data[1].Lines[0].InService, data[2].Lines[0].InService, data[2].Buses[0].LoadMW = false, false, 100+mw
	},
	"branch 2 (region 2)": func(data []*grid.Region, mw float64) {
		data[0].Gens[0].MaxMW, data[2].Lines[0].InService = 5000, false
		data[1].Lines[0].LimitMW, data[2].Buses[0].LoadMW = 50, 150+mw
	},
	"branch 12 (a tie between regions 2 and 3)": func(data []*grid.Region, mw float64) {
		data[0].Gens[0].MaxMW, data[2].Lines[0].InService = 5000, false
		data[1].Ties[1].LimitMW, data[2].Ties[0].LimitMW, data[2].Buses[0].LoadMW = 50, 50, 150+mw
	},
}

func TestInfeasibleIntervalsAreRefusedWithTheirCause(t *testing.T) {
	for cause, change := range shortages {
		t.Run(cause, func(t *testing.T) {
			p := newTestPool()
			for _, mw := range []float64{1000, 1, 0.01, 0, -0.01, 1} {
				data := ring()
				if change(data, mw); mw <= 0 {
					p.solve(t, data)
					continue
				}
				iv, proof := p.refuse(t, data)
				if iv.round > 20 || !strings.Contains(proof.Cause, cause) || proof.MissMW < 0.75*mw || proof.MissMW > mw+1e-6 {
					t.Errorf("a miss of %v MW was refused in round %d: %v", mw, iv.round, proof)
				}
				p.solve(t, ring())
			}
		})
	}
}

func TestAnIslandWithNoGeneratorIsRefused(t *testing.T) {
	data := ring()
	for _, r := range data {
		for i := range r.Ties {
			r.Ties[i].InService = r.Ties[i].ID == 13
		}
	}
	_, proof := newTestPool().refuse(t, data)
	wantNear(t, "the miss", proof.MissMW, 30, 5e-6)
}

// A bisection walks up to the edge of feasibility from both sides. Every step
// must end in a right answer or in a proof, also with a straggler.
func TestTheEdgeOfFeasibilityLeavesNoDoubt(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range 40 {
		p := newTestPool()
		p.lateness = func(region int, _ uint64) int { return seed % 2 * 3 * (region % 2) }
		for low, high := 0.0, 8192.0; high-low > 1; {
			data, extraMW := awkward(seed), (low+high)/2
			data[len(data)-1].Buses[0].LoadMW += extraMW
			iv, err := p.play(data)
			var proof *model.Infeasible
			switch {
			case err == nil:
				low = extraMW
			case errors.As(err, &proof) && iv.round <= 40 && NewSolver(hard).CheckInfeasible(iv.in, proof):
				high = extraMW
			default:
				t.Fatalf("seed %d, %v MW more, round %d: %v", seed, extraMW, iv.round, err)
			}
		}
	}
}

func TestALeaderCannotForgeARefusal(t *testing.T) {
	data := ring()
	shortages["branch 2 (region 2)"](data, 1)
	iv, proof := newTestPool().refuse(t, data)
	for name, forge := range map[string]func(*model.Infeasible){
		"another miss":   func(f *model.Infeasible) { f.MissMW *= 2 },
		"another cause":  func(f *model.Infeasible) { f.Cause = strings.Replace(f.Cause, "2", "3", 1) },
		"other weights":  func(f *model.Infeasible) { f.Weights[len(f.Weights)-1].Multiplier *= 1.001 },
		"no weights":     func(f *model.Infeasible) { f.Weights = nil },
		"an unknown row": func(f *model.Infeasible) { f.Weights[len(f.Weights)-1].Branch = 1000 },
		"another region": func(f *model.Infeasible) {
			f.Regions, f.Cause = []int{1}, strings.Replace(f.Cause, "region 3", "region 1", 1)
		},
	} {
		forged := *proof
		forged.Weights = slices.Clone(proof.Weights)
		if forge(&forged); NewSolver(hard).CheckInfeasible(iv.in, &forged) {
			t.Errorf("a proof with %s was accepted", name)
		}
	}
	// An offer dear enough for regions to report their support, yet feasible.
	data = ring()
	shortages["branch 2 (region 2)"](data, -1)
	data[2].Gens[0].C1 = 2 * model.ProbePrice
	p, probed := newTestPool(), false
	p.before = func(iv *interval) {
		probed = probed || iv.in[0].Report.Support != nil
		if NewSolver(hard).CheckInfeasible(iv.in, proof) {
			t.Errorf("round %d of a feasible interval was refused", iv.round)
		}
	}
	if p.solve(t, data); !probed {
		t.Error("the test never came to a probe")
	}
}
