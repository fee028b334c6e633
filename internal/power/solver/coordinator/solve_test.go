package coordinator

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

func synthetic(t testing.TB, buses, regions, intervals int) *workload.Workload {
	t.Helper()
	w, err := synth.Generate(synth.Options{Buses: buses, Regions: regions, Intervals: intervals, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// awkward returns a small random grid, of a size that depends on the seed.
func awkward(seed int) []*grid.Region {
	buses := []int{3, 8, 20, 50, 120}[seed%5]
	return gridtest.Random(uint64(seed), buses, 1+seed/5%min(buses, 12)).Regions()
}

// ring is three regions of two buses each, in a ring. Region 1 has cheap
// power and no load; region 2 has only load, and lies on the way to region 3.
//
//	1 =1= 2 -11- 3 =2= 4 -12- 5 =3= 6 -13- 1
func ring() []*grid.Region {
	branch := func(id, from, to int) grid.Branch {
		return grid.Branch{ID: id, From: from, To: to, InService: true, MWPerRad: 1000}
	}
	tie := func(id, from, to, neighbour int) grid.Tie {
		return grid.Tie{Branch: branch(id, from, to), Neighbour: neighbour}
	}
	return []*grid.Region{
		{ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2}}, Lines: []grid.Branch{branch(1, 1, 2)},
			Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MinMW: 20, MaxMW: 300, C1: 10}},
			Ties: []grid.Tie{tie(11, 2, 3, 2), tie(13, 6, 1, 3)}},
		{ID: 2, Buses: []grid.Bus{{ID: 3, LoadMW: 30}, {ID: 4}}, Lines: []grid.Branch{branch(2, 3, 4)},
			Ties: []grid.Tie{tie(11, 2, 3, 1), tie(12, 4, 5, 3)}},
		{ID: 3, Buses: []grid.Bus{{ID: 5, LoadMW: 150}, {ID: 6}}, Lines: []grid.Branch{branch(3, 5, 6)},
			Gens: []grid.Gen{{ID: 2, Bus: 5, InService: true, MaxMW: 100, C2: 0.05, C1: 40}},
			Ties: []grid.Tie{tie(12, 4, 5, 2), tie(13, 6, 1, 1)}},
	}
}

func wantNear(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestAwkwardGridsReachTheOptimumColdAndWarm(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range 300 {
		p := newTestPool()
		for _, start := range []string{"cold", "warm"} {
			if iv, err := p.play(awkward(seed)); err != nil || iv.round > 30 {
				t.Errorf("seed %d, %s: %d rounds, %v", seed, start, iv.round, err)
			}
		}
	}
}

func TestWarmStartsSaveRoundsAndTheClosingHintCostsNone(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w, p := synthetic(t, 1000, 20, 6), newTestPool()
	cold, warm := p.solve(t, w.Regions(1)).round, uint64(0)
	for n := 2; n <= 6; n++ {
		iv := p.solve(t, w.Regions(n))
		if warm += iv.round; iv.unhinted > 0 {
			t.Errorf("interval %d converged in a round that was not Closing", n)
		}
	}
	if cold > 30 || warm >= 5*cold {
		t.Errorf("%d rounds cold, and %d for five warm intervals", cold, warm)
	}
}

func TestEitherEndCanOpenOrDerateATie(t *testing.T) {
	data := ring()
	data[2].Ties[1].LimitMW, data[0].Ties[1].LimitMW = 80, 500
	p := newTestPool()
	p.judge = func(data []*grid.Region) { data[0].Ties[1] = grid.Tie{Branch: data[2].Ties[1].Branch, Neighbour: 3} }
	if iv := p.solve(t, data); iv.dispatch.Shadow[13] >= 0 {
		t.Errorf("the lower limit should bind to→from, but its shadow price is %v", iv.dispatch.Shadow[13])
	}
	data = ring()
	data[2].Ties[1].InService, data[1].Lines[0].LimitMW = false, 70
	wantNear(t, "the dear generator's output", p.solve(t, data).dispatch.MW[2], 80, 1e-3)
}

func TestOutagesBetweenIntervalsAreNoticed(t *testing.T) {
	p := newTestPool()
	for _, change := range []func(data []*grid.Region){
		func([]*grid.Region) {},
		func(data []*grid.Region) { data[1].Lines[0].InService = false },
		func(data []*grid.Region) { data[1].Lines[0].LimitMW = 40 },
		func(data []*grid.Region) { data[2].Gens[0].InService = false },
		func(data []*grid.Region) { // two islands
			data[1].Lines[0].InService, data[2].Lines[0].InService, data[2].Buses[0].LoadMW = false, false, 60
		},
		func([]*grid.Region) {},
	} {
		data := ring()
		change(data)
		p.solve(t, data)
	}
}

func TestLateAndLostReportsCostTimeOnly(t *testing.T) {
	t.Parallel()
	w, random := synthetic(t, 500, 10, 3), rand.New(rand.NewPCG(1, 1))
	cases := map[string]func(int, uint64) int{
		"some late": func(int, uint64) int { return 6 * (random.IntN(20) / 19) },
		"some lost": func(int, uint64) int { return lost * (random.IntN(40) / 39) },
	}
	for straggler := 1; straggler <= 10; straggler += 3 {
		for _, ticks := range []int{6, 50} {
			cases[fmt.Sprintf("region %d late by %d", straggler, ticks)] = func(region int, _ uint64) int {
				if region == straggler {
					return ticks
				}
				return 0
			}
		}
	}
	for name, lateness := range cases {
		p := newTestPool()
		p.lateness = lateness
		for n := 1; n <= 3; n++ {
			if iv, err := p.play(w.Regions(n)); err != nil {
				t.Errorf("%s, interval %d, round %d: %v", name, n, iv.round, err)
			}
		}
	}
}

func TestRestartsInMidIntervalCostTimeOnly(t *testing.T) {
	w := synthetic(t, 500, 10, 1)
	undisturbed := newTestPool().solve(t, w.Regions(1)).round

	p := newTestPool()
	p.before = func(iv *interval) { iv.leader = NewSolver(hard) }
	if rounds := p.solve(t, w.Regions(1)).round; rounds > undisturbed+1 {
		t.Errorf("with a new leader in every round it took %d rounds, not %d", rounds, undisturbed)
	}
	p.minRounds = 15
	p.before = func(iv *interval) {
		if iv.round == 12 {
			iv.regions[iv.in[0].Region] = nil
			if err := iv.open(0); err != nil {
				t.Fatal(err)
			}
		}
	}
	p.solve(t, w.Regions(1))
}

func TestAConvergedRunStaysConverged(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := 3; seed < 60; seed += 7 {
		p := newTestPool()
		p.minRounds = region.KeptRounds + 20
		iv := p.solve(t, awkward(seed))
		if iv.round != p.minRounds {
			t.Errorf("seed %d: held to %d rounds, it took %d", seed, p.minRounds, iv.round)
		}
		for _, r := range p.regions {
			held := 0
			for round := range iv.round + 1 {
				if r.Holds(round) {
					held++
				}
			}
			if held > region.KeptRounds {
				t.Fatalf("a region holds %d states", held)
			}
		}
	}
}

func TestUpdatesDoNotDependOnTheNumberOfProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var runs [2][]byte
	for i, processors := range []int{1, 8} {
		runtime.GOMAXPROCS(processors)
		for _, u := range newTestPool().solve(t, gridtest.Random(5, 300, 12).Regions()).updates {
			runs[i] = wire.Append(runs[i], u)
		}
	}
	if !bytes.Equal(runs[0], runs[1]) {
		t.Error("the updates differ")
	}
}

func TestARegionRefusesUpdatesThatDoNotFitAndHidesEarlyResults(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, ring())
	r, slice := p.regions[1], iv.updates[0].Slices[0]
	for round := range uint64(2) {
		if _, _, ok := p.regions[2].Result(round); ok { // it has no generator, so it is converged at once
			t.Errorf("round %d has a result", round)
		}
	}
	short := slice
	short.Prices = nil
	for name, step := range map[string]func() (*model.Report, error){
		"an unknown report": func() (*model.Report, error) { return r.Step(99, 98, &slice) },
		"an old round":      func() (*model.Report, error) { return r.Step(1, 0, &slice) },
		"a short slice":     func() (*model.Report, error) { return r.Step(99, 0, &short) },
		"no interval":       func() (*model.Report, error) { return region.New().Step(1, 0, &slice) },
	} {
		if _, err := step(); err == nil {
			t.Errorf("it took a step on %s", name)
		}
	}
}

func BenchmarkInterval(b *testing.B) {
	for _, regions := range []int{40, 400} {
		b.Run(fmt.Sprint(regions, " regions"), func(b *testing.B) {
			const intervals = 12
			w, p := synthetic(b, 9000, regions, intervals), newTestPool()
			p.solve(b, w.Regions(1))
			var rounds, solvingS, checkingS float64
			for n := 1; b.Loop(); n++ {
				iv := p.solve(b, w.Regions(1+n%intervals))
				rounds, solvingS, checkingS = rounds+float64(iv.round), solvingS+iv.solving.Seconds(), checkingS+iv.checking.Seconds()
			}
			b.ReportMetric(rounds/float64(b.N), "rounds")
			b.ReportMetric(1e3*solvingS/rounds, "ms/solve")
			b.ReportMetric(1e3*checkingS/rounds, "ms/check")
		})
	}
}

// Tied offers share a sliver of load, so each output rounds to its lower limit.
func TestOutputsThatRoundAwayAreStillSigned(t *testing.T) {
	data := ring()
	data[0].Gens, data[2].Gens, data[1].Buses[0].LoadMW, data[2].Buses[0].LoadMW = nil, nil, 0, 2e-5
	for id := 1; id <= 50; id++ {
		data[0].Gens = append(data[0].Gens, grid.Gen{ID: id, Bus: 1, InService: true, MaxMW: 10})
	}
	newTestPool().solve(t, data)
}
