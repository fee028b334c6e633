package gridtest

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// scarce is solved by hand. Bus 1 must produce 100 MW, and its line takes 60, so it pays
// $300 to overload that rather than $1,000 to dump the rest. Bus 2 is then still short, which
// sets its price, and leaves bus 1 at $200: on the step of generator 2. Bus 3 is an island
// that has to dump its negative load.
func scarce() ([]*grid.Region, Dispatch) {
	r := &grid.Region{ID: 1, Penalties: grid.Penalties{ShortagePrice: 500, SurplusPrice: 1000, LinePriceCap: 300},
		Buses: []grid.Bus{{ID: 1}, {ID: 2, LoadMW: 190, ShuntMW: 10}, {ID: 3, LoadMW: -5}},
		Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MinMW: 100, MaxMW: 100, C1: 10},
			{ID: 2, Bus: 1, InService: true, MaxMW: 50, C0: 7, Curve: grid.Curve{{MW: 10, Price: 20}, {MW: 30, Price: 40}, {MW: 30, Price: 250}}}},
		Lines: []grid.Branch{{ID: 1, From: 1, To: 2, InService: true, MWPerRad: 1000, LimitMW: 60}}}
	type figures = map[int]float64
	return []*grid.Region{r}, Dispatch{MW: figures{1: 100, 2: 30}, LMP: figures{1: 200, 2: 500, 3: -1000}, Shadow: figures{1: 300},
		Shortage: figures{2: 70}, Surplus: figures{3: 5}, Overload: figures{1: 70}}
}

func TestEveryWrongViolationIsCaught(t *testing.T) {
	regions, d := scarce()
	if err := CheckOptimal(regions, d); err != nil || Cost(regions, d.MW) != 1807 || d.Penalty(regions) != 61000 {
		t.Fatalf("the right answer: %v, cost %g, penalty %g", err, Cost(regions, d.MW), d.Penalty(regions))
	}
	for want, spoil := range map[string]func(*grid.Region, Dispatch){
		"out of balance":                func(_ *grid.Region, d Dispatch) { d.Shortage[2] = 69.9 },
		"shortage at bus 1 is 1 MW":     func(_ *grid.Region, d Dispatch) { d.Shortage[1], d.MW[2] = 1, 29 },
		"shortage at bus 2 is 70 MW":    func(r *grid.Region, _ Dispatch) { r.ShortagePrice = 0 },
		"surplus at bus 3 is 5 MW":      func(r *grid.Region, _ Dispatch) { r.SurplusPrice = 0 },
		"outside its limits of -100":    func(_ *grid.Region, d Dispatch) { d.Surplus[1] = 101 },
		"overload of 70 MW, where":      func(r *grid.Region, _ Dispatch) { r.LinePriceCap = 0 },
		"over its limit":                func(_ *grid.Region, d Dispatch) { d.Overload[1] = 69.9 },
		"is untrue":                     func(_ *grid.Region, d Dispatch) { d.Overload[1] = 70.1 },
		"price 299, but":                func(_ *grid.Region, d Dispatch) { d.Shadow[1], d.LMP[1] = 299, 201 },
		"price 301, but":                func(_ *grid.Region, d Dispatch) { d.Shadow[1], d.LMP[1] = 301, 199 },
		"shortage at bus 2 produces 70": func(_ *grid.Region, d Dispatch) { d.LMP[1], d.LMP[2] = 201, 501 },
		"surplus at bus 3 produces -5":  func(_ *grid.Region, d Dispatch) { d.LMP[3] = -999 },
		"generator 2 produces 29":       func(_ *grid.Region, d Dispatch) { d.MW[2], d.Shortage[2], d.Overload[1] = 29, 71, 69 },
		"generator 2 produces 31":       func(_ *grid.Region, d Dispatch) { d.MW[2], d.Shortage[2], d.Overload[1] = 31, 69, 71 },
	} {
		regions, d := scarce()
		spoil(regions[0], d)
		if err := CheckOptimal(regions, d); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAHeldExchangeGivesWayOnlyWhenNothingElseCan(t *testing.T) {
	regions, d := scarce()
	for _, c := range []struct {
		bus     int
		givenMW float64
		must    bool
	}{{2, 1, false}, {2, -1, false}, {3, 1, false}, {3, -1, true}} { // bus 3 already dumps all that it can
		if err := d.CheckGivenWay(regions, map[int]float64{c.bus: c.givenMW}); (err == nil) != c.must {
			t.Errorf("%g MW at bus %d: %v", c.givenMW, c.bus, err)
		}
	}
}

func TestAHeldShortageMayNotMove(t *testing.T) {
	regions, d := scarce()
	regions[0] = d.Hold(regions[0])
	if err := d.CheckFeasible(regions); err != nil || d.Penalty(regions) != 61000 {
		t.Errorf("%v, penalty %g", err, d.Penalty(regions))
	}
	d.Shortage[2], d.Surplus[1], d.Overload[1] = 71, 1, 69
	if d.CheckFeasible(regions) == nil {
		t.Error("a held shortage moved unnoticed")
	}
}

func TestResponsiveDemandHasANegativeCost(t *testing.T) {
	g := grid.Gen{Curve: grid.Curve{{MW: -30, Price: 200}, {MW: 0, Price: 900}}}
	if got := areaUnderOffer(g, -40); math.Abs(got+30*550+10*200) > 1e-9 {
		t.Errorf("taking 40 MW costs %g", got)
	}
}

func TestRampWindows(t *testing.T) {
	measured := 70.0
	for name, c := range map[string]struct {
		minutes, up float64
		inForce     map[int]float64
		telemetry   *float64
		want        span
	}{
		"from the dispatch in force": {5, 2, map[int]float64{1: 50}, nil, span{45, 60}},
		"telemetry wins":             {5, 2, map[int]float64{1: 50}, &measured, span{65, 80}},
		"the limits win":             {5, 2, map[int]float64{1: 0}, nil, span{20, 20}},
		"no rate up":                 {5, 0, map[int]float64{1: 50}, nil, span{45, 100}},
		"no start":                   {5, 2, nil, nil, span{20, 100}},
		"no ramp minutes":            {0, 2, map[int]float64{1: 50}, &measured, span{20, 100}},
	} {
		r := &grid.Region{Gens: []grid.Gen{{ID: 1, MinMW: 20, MaxMW: 100, RampUp: c.up, RampDown: 1, TelemetryMW: c.telemetry}}}
		if g := InMarket(r, grid.Market{RampMinutes: c.minutes}, c.inForce).Gens[0]; (span{g.MinMW, g.MaxMW}) != c.want {
			t.Errorf("%s: %g to %g", name, g.MinMW, g.MaxMW)
		}
	}
}

func TestRandomMarketsAreValidAndHaveADispatch(t *testing.T) {
	for seed := range uint64(500) {
		regions := RandomMarket(seed, int(seed%5))
		for _, r := range regions {
			if err := r.Validate(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if !Feasible(regions) || !reflect.DeepEqual(regions, RandomMarket(seed, int(seed%5))) {
			t.Errorf("seed %d: it has no dispatch, or is not the same twice", seed)
		}
	}
}
