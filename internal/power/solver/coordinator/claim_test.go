package coordinator

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// A closed is one region's claim in the last round of an interval.
type closed struct {
	check.Claim
	outline grid.Outline
	basedOn *model.Report
	slice   *model.Slice
}

// close plays an interval without stragglers, and returns a maker of copies of
// the claim of the region at an index.
func (p *testPool) close(t *testing.T, data []*grid.Region, i int) (*interval, func() *closed) {
	iv := p.solve(t, data)
	r := p.regions[data[i].ID]
	own, slice := r.Claim(iv.final), &iv.updates[iv.final-1].Slices[i]
	return iv, func() *closed {
		c := check.Claim{Report: resend(t, own.Report), Result: resend(t, own.Result), StandIn: reopened(t, own.StandIn), Penalties: data[i].Penalties,
			Contingencies: data[i].Contingencies, Reserves: data[i].ReserveRules}
		return &closed{c, data[i].Outline(), r.Reported(iv.final - 1), slice}
	}
}

// congested is the ring, with a bus and a generator inside region 2, and one of
// that region's lines at its limit.
func congested() []*grid.Region {
	data := ring()
	r := data[1]
	r.Buses = append(r.Buses, grid.Bus{ID: 7, LoadMW: 5})
	r.Gens = append(r.Gens, grid.Gen{ID: 9, Bus: 7, InService: true, MaxMW: 2})
	r.Lines = append(r.Lines, grid.Branch{ID: 7, From: 3, To: 7, InService: true, MWPerRad: 100, LimitMW: 40},
		grid.Branch{ID: 8, From: 7, To: 4, InService: true, MWPerRad: 200})
	r.Lines[0].LimitMW, data[2].Buses[0].LoadMW = 50, 220
	return data
}

func TestEachFalseFigureOfAClaimIsCaught(t *testing.T) {
	_, fresh := newTestPool().close(t, congested(), 1)
	if c := fresh(); len(c.Result.Boundary.Binding) != 1 || len(c.StandIn.LineLimits) == 0 {
		t.Fatalf("one line should bind, and be limited: %+v", c.Result.Boundary)
	}
	republish := func(c *closed) { c.Result.Outputs.Constraints = c.Result.Boundary.Constraints() }
	for _, lie := range []struct {
		want   string
		proven bool // by the claim alone
		tell   func(*closed)
	}{
		{"has not converged", true, func(c *closed) { c.Report.Residuals.Price = 1 }},
		{"published prices", true, func(c *closed) { c.Result.Outputs.Prices[0].LMP += 1e-5 }},
		{"published prices", true, func(c *closed) { c.Result.Outputs.Constraints = nil }},
		{"not one of the lines", true, func(c *closed) {
			c.Result.Boundary.Binding = append(c.Result.Boundary.Binding, model.Constraint{Branch: 12, Shadow: 5000})
			republish(c)
		}},
		{"less its load", true, func(c *closed) { c.Result.Outputs.Gens[0].MW += 1e-4 }},
		{"less its load", true, func(c *closed) { c.Result.Outputs.LoadMW += 1e-4 }},
		{"less its load", true, func(c *closed) { c.StandIn.InjectionsMW[0] += 1e-4 }},
		{"than any grid", true, func(c *closed) { c.StandIn.InjectionsMW[0] += 1e7; c.StandIn.InjectionsMW[1] -= 1e7 }},
		{"generators earn", true, func(c *closed) { c.Result.Outputs.GenRevenuePerH += 0.001 }},
		{"loads pay", true, func(c *closed) { c.Result.Outputs.LoadPaymentPerH += 2 }},
		{"price at bus 7", true, func(c *closed) {
			out := &c.Result.Outputs
			out.Prices[2].LMP = 9000
			out.GenRevenuePerH, _ = check.RevenuePerH(out, c.outline.GenBuses)
		}},
		{"the angles that are published", true, func(c *closed) { c.StandIn.Angles[0] += 1e-9 }},
		{"over its limit", true, func(c *closed) { c.StandIn.LineLimits[0].HighMW -= 2.5e-4 }},
		{"priced at", true, func(c *closed) { c.StandIn.LineLimits[0].HighMW += 1 }},
		{"priced at", true, func(c *closed) { c.StandIn.LineLimits[0].LowMW += 99 }},
		{"priced at", true, func(c *closed) { c.Result.Boundary.Sums[0].HighMW++ }},
		{"the meter", true, func(c *closed) { c.Result.Boundary.Meters[0].FlowMW += 1e-3 }},
		{"differently", true, func(c *closed) { c.Result.Priced[0].LowMW += 99 }},
		{"whole equivalent", true, func(c *closed) {
			c.StandIn.LineLimits = append(c.StandIn.LineLimits, model.Limit{Branch: 8, LowMW: -1e9, HighMW: 1e9, Terms: []model.Term{{0, 1e9}, {1, -1e9}}})
		}},
		{"cannot be the last", false, func(c *closed) { c.slice = resend(t, c.slice); c.slice.Closing = false }},
		{"cannot be the last", false, func(c *closed) { c.slice = resend(t, c.slice); c.slice.ErrorMW = 2e-6 }},
		{"does not repeat", false, func(c *closed) {
			c.Result.Boundary.Angles[0] += 1e-12
			c.StandIn.Angles = c.Result.Boundary.Published().Angles
		}},
		{"does not repeat", false, func(c *closed) { c.Result.Boundary.TieShadows[1] = 3; republish(c) }},
		{"does not repeat", false, func(c *closed) { c.Result.Boundary.Binding[0].Shadow += 1e-3; republish(c) }},
		{"describes a binding line", false, func(c *closed) { c.basedOn = resend(t, c.basedOn); c.basedOn.Monitored[0].LowMW++ }},
		{"its injections are", false, func(c *closed) { c.StandIn.InjectionsMW[0] += 1e-6; c.StandIn.InjectionsMW[1] -= 1e-6 }},
		{"the room", false, func(c *closed) { c.basedOn = resend(t, c.basedOn); c.basedOn.BaseMW[2] += 0.01 }},
	} {
		c := fresh()
		lie.tell(c)
		err := c.Consistent(&c.outline)
		if !lie.proven && err == nil {
			err = region.CheckFollows(c.Claim, c.basedOn, c.slice)
		}
		if err == nil || !strings.Contains(err.Error(), lie.want) {
			t.Errorf("want an error about %q, got %v", lie.want, err)
		}
	}

	c := fresh()
	c.Report.Monitored = append(c.Report.Monitored, c.Report.Monitored[0])
	if check.Report(c.Report, &c.StandIn.Equivalent, &c.outline, 3) == nil {
		t.Error("a line may be monitored twice")
	}
	c = fresh()
	c.StandIn.Equivalent.Links[0].Weight *= -1
	if check.Report(c.Report, &c.StandIn.Equivalent, &c.outline, 3) == nil {
		t.Error("a region without capacitors may show a negative link")
	}
}

// centrally has the pool give up on the rounds at once.
func (p *testPool) centrally() *testPool {
	p.leader.Overdue, p.witness.Overdue = true, true
	return p
}

func TestAfterACentralSolveNothingIsLeftToARegionsWord(t *testing.T) {
	_, fresh := newTestPool().centrally().close(t, congested(), 1)
	if c := fresh(); c.slice.Schedule == nil || region.CheckFollows(c.Claim, c.basedOn, c.slice) != nil {
		t.Fatal("the honest claim should follow from a schedule")
	}
	for i, lie := range []func(*closed){
		func(c *closed) { c.Result.Outputs.CostPerH++ },
		func(c *closed) { c.Result.Boundary.Angles[0] += 1e-12 },
		func(c *closed) { c.Result.Boundary.Binding[0].Shadow += 1e-9 },
		func(c *closed) { c.StandIn.InjectionsMW[0] += 1e-6 },
		func(c *closed) { c.StandIn.Equivalent.Links[0].Weight *= 1 + 1e-7 },
		func(c *closed) { c.Result.Priced[0].Terms[0].MWPerRad++; c.Result.Priced[0].Terms[1].MWPerRad-- },
	} {
		c := fresh()
		if lie(c); region.CheckFollows(c.Claim, c.basedOn, c.slice) == nil {
			t.Errorf("lie %d follows", i)
		}
	}
}

// floats lists the numbers of a claim that others compute with.
func (c *closed) floats() (all []*float64) {
	b := &c.Result.Boundary
	for _, list := range [][]float64{b.Angles, b.Prices, b.TieShadows, c.StandIn.InjectionsMW} {
		for i := range list {
			all = append(all, &list[i])
		}
	}
	for _, l := range [][]model.Limit{c.StandIn.LineLimits, c.Report.Monitored, c.Result.Priced} {
		for i := range l {
			all = append(all, &l[i].LowMW, &l[i].HighMW)
		}
	}
	return append(all, &b.RelaxationMW)
}

// A hostile region uses up whatever the checks allow, and makes its line limits as
// tight as they may be. Its neighbours must still sign, and the next interval
// must be feasible without it if nothing else has changed.
func TestAClaimThatPassesSpoilsNeitherThisDispatchNorTheNext(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	passed := 0
	for seed := range 120 {
		data, p, random := awkward(seed), newTestPool(), rand.New(rand.NewPCG(uint64(seed), 1))
		if len(data) < 2 {
			continue
		}
		iv, fresh := p.close(t, data, 0)
		passes := func(c *closed) bool {
			return errors.Join(c.Result.Validate(), c.StandIn.Validate()) == nil && c.Consistent(&c.outline) == nil && region.CheckFollows(c.Claim, c.basedOn, c.slice) == nil
		}
		for range 100 {
			c := fresh()
			all := c.floats()
			*all[random.IntN(len(all))] += random.NormFloat64() * math.Pow(10, -9+6*random.Float64())
			if !passes(c) {
				continue
			}
			passed++
			iv.boundaries[data[0].ID] = &c.Result.Boundary
			err := c.CheckBorder(iv.boundaries)
			for _, other := range data[1:] {
				err = errors.Join(err, p.regions[other.ID].Claim(iv.final).CheckBorder(iv.boundaries))
			}
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}

		c := fresh()
		for i := range c.StandIn.LineLimits {
			g := &c.StandIn.LineLimits[i]
			before, flowMW := *g, contingency.FlowAt(g.Terms, c.slice.WideAngles())
			if g.LowMW, g.HighMW = flowMW-1e-3, flowMW-0.99*check.LineLimitErrorMW; i%2 == 0 {
				g.LowMW, g.HighMW = flowMW+0.99*check.LineLimitErrorMW, flowMW+1e-3
			}
			if !passes(c) {
				*g = before
			}
		}
		p.standIns[data[0].ID], p.absent = c.StandIn, map[int]bool{data[0].ID: true}
		if _, err := p.play(data); err != nil {
			t.Fatalf("seed %d, with line limits that are tight all round: %v", seed, err)
		}
	}
	if passed < 500 {
		t.Errorf("only %d altered claims passed, so little was tested", passed)
	}
}

// A lying leader alters the last slice, by anything from a last digit to the most
// that a region accepts. The region either says that it has not converged, or shows
// a claim that nobody can hold against it. It then approves whatever witnesses pass.
func TestNoSliceMakesAnHonestRegionLookGuilty(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	claims, withdrawn := 0, 0
	for seed := range 150 {
		data, p, random := awkward(seed), newTestPool(), rand.New(rand.NewPCG(uint64(seed), 2))
		iv, fresh := p.close(t, data, 0)
		r, honest := p.regions[data[0].ID], fresh()
		for try := range uint64(60) {
			s, by := resend(t, honest.slice), random.NormFloat64()*math.Pow(10, -15+30*math.Pow(random.Float64(), 2))
			list := [][]float64{s.Angles, s.Angles, s.Prices, s.TieShadows, s.LineShadows}[random.IntN(5)]
			if try%2 == 0 {
				shift(list, by)
			} else if len(list) > 0 {
				list[random.IntN(len(list))] += by
			}
			round := iv.round + 1 + try
			report, err := r.Step(round, iv.final-1, s)
			if err != nil {
				continue
			}
			c := r.Claim(round)
			if report.Residuals.MismatchMW == 2*model.ConvergedMismatchMW {
				withdrawn++
			}
			if (c != nil) != report.MustClaim(s) {
				t.Fatalf("seed %d: it has converged, but shows no result", seed)
			}
			if c == nil {
				continue
			}
			claims++
			if err := errors.Join(c.Result.Validate(), c.StandIn.Validate(), c.Consistent(&honest.outline), region.CheckFollows(*c, honest.basedOn, s)); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if err := check.Result(data[0], c.Result, iv.boundaries); err != nil && c.CheckBorder(iv.boundaries) == nil {
				t.Fatalf("seed %d: it declines what witnesses pass: %v", seed, err)
			}
		}
	}
	if t.Logf("%d claims shown, %d withdrawn", claims, withdrawn); claims < 1000 || withdrawn == 0 {
		t.Error("too little was tested")
	}
}

// playHard has regions answer late, and a few of them absent in every other interval.
func playHard(t *testing.T, p *testPool, seed uint64, intervals int, regions func(interval int) []*grid.Region) {
	random := rand.New(rand.NewPCG(seed, 3))
	for n := 1; n <= intervals; n++ {
		data := regions(n)
		p.absent, p.lateness = map[int]bool{}, nil
		if n%3 == 0 {
			p.lateness = func(int, uint64) int { return max(0, random.IntN(12*len(data))-12*len(data)+4) }
		}
		for range min(3, (len(data)-1)/3) * (1 - n%2) {
			p.absent[data[random.IntN(len(data))].ID] = true
		}
		var infeasible *model.Infeasible
		if iv, err := p.play(data); err != nil && !errors.As(err, &infeasible) {
			t.Fatalf("seed %d, interval %d, round %d: %v", seed, n, iv.round, err)
		}
	}
}

// The test pool puts every answer through the replicas' checks. Here a region's
// check of its own claim must cost next to no rounds, either.
func TestHonestRegionsRaiseNoAlarm(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	seeds, claims, withdrawn := longtest.Choose(50, 150), 0, 0
	if os.Getenv("TIELINE_WORKLOADS") != "" {
		seeds = 5000
	}
	for seed := range seeds {
		p := newTestPool()
		if seed%4 == 3 {
			p.centrally()
		}
		playHard(t, p, uint64(seed), 6, func(int) []*grid.Region { return awkward(seed) })
		data, twin := withBreakers(seed, 0)
		stiff := judgedAs(twin)
		playHard(t, stiff, uint64(seed), 4, func(int) []*grid.Region { return data })
		claims, withdrawn = claims+p.claims+stiff.claims, withdrawn+p.withdrawn+stiff.withdrawn
	}
	if t.Logf("%d claims shown, %d withdrawn", claims, withdrawn); withdrawn > claims/1000 {
		t.Error("too many claims fail their region's own check")
	}
}

// TIELINE_WORKLOADS names a folder of workloads.
func TestHonestRegionsRaiseNoAlarmOnWorkloads(t *testing.T) {
	dir := os.Getenv("TIELINE_WORKLOADS")
	if dir == "" {
		t.Skip("TIELINE_WORKLOADS is not set")
	}
	scenarios, _ := filepath.Glob(filepath.Join(dir, "*", "scenario.json"))
	for _, scenario := range scenarios {
		t.Run(filepath.Base(filepath.Dir(scenario)), func(t *testing.T) {
			w, err := workload.Load(filepath.Dir(scenario), workload.Options{})
			if err != nil {
				t.Fatal(err)
			}
			p := newTestPool()
			playHard(t, p, 1, w.Scenario.Intervals, w.Regions)
			t.Logf("%d intervals, %d claims shown, %d withdrawn", w.Scenario.Intervals, p.claims, p.withdrawn)
		})
	}
}
