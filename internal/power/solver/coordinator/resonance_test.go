package coordinator

import (
	"errors"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// compensatedRing has a capacitor for region 1's line, which carries so many MW for each that is sent across it.
func compensatedRing(factor float64) []*grid.Region {
	data := ring()
	data[0].Lines[0].MWPerRad = -200 / (1 - 1/factor)
	return data
}

func TestNoUpdateIsIssuedOrCountersignedOnANetworkThatResonates(t *testing.T) {
	for factor, want := range map[float64]check.Verdict{990: check.Follows, 1010: check.Doubtful} {
		in := openAll(t, compensatedRing(factor))
		leader := NewSolver(grid.Penalties{})
		_, err := leader.Solve(in)
		if unfit, _ := errors.AsType[*Unfit](err); (unfit != nil && unfit.Region == 1) != (want == check.Doubtful) {
			t.Errorf("at a factor of %v, where only region 1 has a capacitor: %v", factor, err)
		}
		m, _ := leader.market(in)
		u, err := leader.next(m) // as a leader would that ignored the rule
		if err != nil {
			t.Fatal(err)
		}
		if got := NewSolver(grid.Penalties{}).Check(in, u); got != want {
			t.Errorf("at a factor of %v the verdict is %v", factor, got)
		}
	}
}

func TestACaseThatResonatesIsRefusedWithItsCapacitorNamed(t *testing.T) {
	if err := CheckResonance(compensatedRing(990)); err != nil {
		t.Error(err)
	}
	if err := CheckResonance(compensatedRing(1010)); err == nil || !strings.Contains(err.Error(), "in region 1, between buses 1 and 2") {
		t.Errorf("got %v", err)
	}
}

// Each of 200 loops has a line and a capacitor, and only one is over the bound.
func TestALoopThatResonatesCannotHideAmongOthers(t *testing.T) {
	e := &model.Equivalent{Region: 1, Buses: make([]int, 201)}
	for bus := 1; bus < len(e.Buses); bus++ {
		factor := 100.0
		if bus == 150 {
			factor = 2000
		}
		e.Links = append(e.Links, sparse.Edge{To: bus, Weight: 1000}, sparse.Edge{To: bus, Weight: -1000 / (1 - 1/factor)})
	}

	// The loops lie between two regions. Each has a tie of 1,000 MW a radian, and returns by a breaker.
	own, far := &model.Equivalent{Region: 1, Buses: []int{1}}, &model.Equivalent{Region: 2, Buses: []int{1000}}
	tie := func(bus int, mwPerRad float64) {
		b := grid.Branch{ID: bus, From: bus, To: 1000, InService: true, MWPerRad: mwPerRad}
		own.Ties, far.Ties = append(own.Ties, grid.Tie{Branch: b, Neighbour: 2}), append(far.Ties, grid.Tie{Branch: b, Neighbour: 1})
	}
	tie(1, grid.BreakerMWPerRad)
	for _, l := range e.Links {
		if l.Weight < 0 {
			own.Buses, own.Links = append(own.Buses, 1+l.To), append(own.Links, l)
			tie(1+l.To, 1000)
		}
	}
	n, err := market.NewNetwork([]model.Input{{Region: 1, Equivalent: own}, {Region: 2, Equivalent: far}})
	if err != nil {
		t.Fatal(err)
	}
	wantNear(t, "the magnification between regions", n.Magnification(market.NewMeter()).Factor, 2000, 1e-3)
}
