package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// In these tests one region works at making the others' part of a solve fail, with figures that pass every check of its own.

// underPenalties gives regions a new pool's penalty prices.
func underPenalties(data []*grid.Region) []*grid.Region {
	for _, r := range data {
		r.Penalties = grid.DefaultMarket().Penalties
	}
	return data
}

// An offer's tilt is a price over its range, so a range of next to nothing would make it infinite.
func TestARangeOfNextToNothingCannotBreakTheCentralSolve(t *testing.T) {
	for _, mw := range []float64{5e-324, 1e-300, 1e-160, 1e-30, 1e-12, 2e-12} {
		for name, change := range map[string]func(r *grid.Region){
			"load":      func(r *grid.Region) { r.Buses[1].LoadMW = mw },
			"export":    func(r *grid.Region) { r.Buses[1].LoadMW = -mw },
			"generator": func(r *grid.Region) { r.Gens = []grid.Gen{{ID: 3, Bus: 4, InService: true, MaxMW: mw, C1: 5}} },
			"step": func(r *grid.Region) {
				r.Gens = []grid.Gen{{ID: 3, Bus: 4, InService: true, MinMW: -5, MaxMW: mw, Curve: grid.Curve{{Price: 1}, {Price: 5}}}}
			},
		} {
			data := underPenalties(ring())
			change(data[1])
			if _, err := newTestPool().centrally().play(data); err != nil {
				t.Errorf("%s of %g MW: %v", name, mw, err)
			}
		}
	}
}

// A twoFaced region signs one network, and discloses another.
type twoFaced struct {
	*region.Region
	times     float64
	disclosed *contingency.Skeleton
}

func (f twoFaced) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	f.Survey(f.disclosed)
	return f.Region.Step(round, basedOn, slice)
}

func (f twoFaced) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	e, report, err := f.Region.Open(data)
	signed := *e
	signed.Links = slices.Clone(e.Links)
	signed.Links[0].Weight *= f.times
	return &signed, report, err
}

// Agents work out their LODFs from the networks that the regions signed, and a central solve from those that they disclosed.
func TestARegionThatDisclosesAnotherNetworkHasNobodyElseLeftOut(t *testing.T) {
	data := underPenalties(ring())
	for id := 4; id <= 5; id++ { // twins of region 1's line, whose LODFs depend on the way round through region 2
		data[0].Lines = append(data[0].Lines, grid.Branch{ID: id, From: 1, To: 2, InService: true, MWPerRad: 1000})
	}
	data[0].Lines[0].EmergencyMW = 20
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4}}
	}
	for _, times := range []float64{0.01, 1 + 1e-15} {
		p := newTestPool()
		p.solve(t, data)
		p.centrally().hostile = map[int]Optimiser{2: twoFaced{p.regions[2], times, p.leader.Skeleton()}}
		if iv, err := p.play(data); err != nil || iv.leftOut[2] == nil {
			t.Errorf("with a link that is %v times the true one: left out for %v, and then %v", times, iv.leftOut[2], err)
		}
	}
}

// overBreaker is the chain, with a closed breaker between the two boundary buses of region 3.
func overBreaker() []*grid.Region {
	data := underPenalties(chain())
	data[2].Lines[0].MWPerRad, data[2].Buses[1].LoadMW = grid.BreakerMWPerRad, 33.3
	return data
}

// Region 2 sends 100 GW along a row of weak lines. No one figure is unusual, but the angles beyond
// it are so large that region 3's breaker has too few digits.
func TestOrdinaryFiguresInARowCannotHideTheFlowOnAnothersBreaker(t *testing.T) {
	for _, lines := range []int{1, 10, 100, 1000} {
		data, p := overBreaker(), newTestPool()
		p.solve(t, data)
		r := data[1].Clone()
		r.Buses[1].LoadMW, r.Gens = model.OrdinaryMW, []grid.Gen{{ID: 3, Bus: 3, InService: true, MaxMW: model.OrdinaryMW}}
		r.Lines[0].MWPerRad = region.LeastMWPerRad
		for id := 100; id < 99+lines; id++ {
			last := &r.Lines[len(r.Lines)-1]
			next := grid.Branch{ID: id, From: id, To: last.To, InService: true, MWPerRad: last.MWPerRad}
			last.To = id
			r.Buses, r.Lines = append(r.Buses, grid.Bus{ID: id}), append(r.Lines, next)
		}
		p.centrally().hostile = map[int]Optimiser{2: p.regions[2]}
		if iv, err := p.play([]*grid.Region{data[0], r, data[2]}); err != nil || lines < 100 && iv.leftOut[2] != nil {
			t.Errorf("with %d lines: %v, and left out for %v", lines, err, iv.leftOut[2])
		}
	}
}

// Region 2 leaves a stand-in with a false link, and a capacitor beside it that magnifies the flow on a small line. The ring then opens, and the
// load falls so far that power is forced through both. Unless replicas refuse that stand-in, the pool must solve with it.
func TestAStandInThatIsTakenCanBeSolvedWhateverComesLater(t *testing.T) {
	taken := 0
	for _, link := range []float64{1e-30, 1e-9, 1e-6, 0.011, 1000, 1e9} {
		for _, gain := range []float64{1, 499, 1e6, 1e12} { // the line and the capacitor each carry that
			p, data := newTestPool(), overBreaker()
			data[0].Ties[1].InService, data[2].Ties[1].InService, data[1].Lines[0].LimitMW = true, true, 1000
			p.solve(t, data)
			s, err := refrozen(p.standIns[2], func(f *model.Frozen) {
				f.Wiring.Lines[0].MWPerRad, f.LineRatings[0].LimitMW = gain*link, 1
				if capacitor := f.Wiring.Lines[0]; gain > 1 {
					capacitor.ID, capacitor.MWPerRad = 99, (1-gain)*link
					f.Wiring.Lines, f.LineRatings = append(f.Wiring.Lines, capacitor), append(f.LineRatings, model.Rating{})
				}
			})
			if !takes(s, err) {
				continue
			}
			taken++
			p.standIns[2] = s
			p.absent = map[int]bool{2: true}
			for _, loadMW := range []float64{150, 0} {
				data = overBreaker()
				data[0].Gens[0].InService, data[2].Buses[0].LoadMW = loadMW > 0, loadMW
				if iv, err := p.play(data); iv.results == nil { // the independent check knows only the true lines
					t.Errorf("with a link of %g MW/rad, a gain of %g and a load of %g MW: %v", link, gain, loadMW, err)
				}
			}
		}
	}
	if taken != 6 {
		t.Errorf("%d stand-ins were taken", taken)
	}
}

// Nobody but region 2 screens its own pairs while it is present, and a flow is its own word.
func TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToList(t *testing.T) {
	holdVastOverloads(t, 1e4, 1e11)
}

func TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToPrice(t *testing.T) {
	if openbug.Expect(t, `an outage .* of 1e\+08 MW: the central solve`) {
		return
	}
	holdVastOverloads(t, 1e8)
}

func holdVastOverloads(t *testing.T, flowsMW ...float64) {
	// A phase shift is a flow that the stand-in's injections need not account for.
	carrying := func(f *model.Frozen, mwPerRad, mw, emergencyMW float64) {
		w := f.Wiring
		if w.Buses[len(w.Buses)-1] != 98 {
			w.Buses, f.BusMW = append(w.Buses, 98), append(f.BusMW, 0)
		}
		w.Lines = append(w.Lines, grid.Branch{ID: 100 + len(w.Lines), From: w.Buses[0], To: 98, InService: true, MWPerRad: mwPerRad, ShiftMW: mw})
		f.LineRatings = append(f.LineRatings, model.Rating{EmergencyMW: emergencyMW})
	}
	magnified := func(factor float64) func(*model.Frozen, float64) {
		return func(f *model.Frozen, mw float64) {
			carrying(f, 1000, 1, 1)
			carrying(f, 1000/factor-1000, 0, 0)
			carrying(f, 1000, mw, 0)
		}
	}
	for name, spoil := range map[string]func(f *model.Frozen, mw float64){
		"a line that is full at a vast rating": func(f *model.Frozen, mw float64) {
			f.Wiring.Lines[0].ShiftMW, f.LineRatings[0].LimitMW = mw, min(mw, grid.MaxMW)
		},
		"a line that is over its emergency rating":  func(f *model.Frozen, mw float64) { carrying(f, 1000, mw, 1) },
		"an outage with a factor of a thousand":     magnified(999),
		"an outage with a factor of ten thousand":   magnified(9999),
		"an outage with a factor of nearly 100,000": magnified(99_900),
		"an outage with a vast factor":              magnified(1e6),
	} {
		for _, mw := range flowsMW {
			p, data := newTestPool().centrally(), underPenalties(securedRing())
			p.solve(t, data)
			s, err := refrozen(p.standIns[2], func(f *model.Frozen) { spoil(f, mw) })
			if !takes(s, err) && mw > grid.MaxLoadMW {
				continue
			} else if err != nil {
				t.Fatalf("%s, of %g MW: %v", name, mw, err)
			}
			p.standIns[2] = s
			p.absent = map[int]bool{2: true}
			if iv, err := p.play(data); iv.results == nil { // the independent check knows only the true lines
				t.Errorf("%s, of %g MW: %v", name, mw, err)
			}
		}
	}
}

// A stand-in gives a line's rating as two bounds, less the flow that the region causes. Those must not round to one number.
func TestARatingOfNextToNothingCannotBreakTheCentralSolve(t *testing.T) {
	data := underPenalties(ring())
	r := data[1]
	r.Buses = append(r.Buses, grid.Bus{ID: 7})
	r.Lines = append(r.Lines, grid.Branch{ID: 7, From: 4, To: 7, InService: true, MWPerRad: 1000, ShiftMW: 500},
		grid.Branch{ID: 8, From: 4, To: 7, InService: true, MWPerRad: 1000, LimitMW: 1e-15})
	newTestPool().centrally().solve(t, data)
}

// magnifyPrices adds a loop to region 2 that leaves its equivalent as it was. A phase shifter overloads the loop's row of lines,
// which together have 1,000 MW a radian. A capacitor magnifies their shadow prices until some bus's price has too many digits.
func magnifyPrices(r *grid.Region, lines int) {
	const first = 1000
	for id := first; id < first+lines; id++ {
		r.Buses = append(r.Buses, grid.Bus{ID: id})
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: id, To: id + 1, InService: true, MWPerRad: 1000 * float64(lines), LimitMW: 1})
	}
	r.Lines[len(r.Lines)-1].To, r.Lines[len(r.Lines)-1].ShiftMW = 4, 100
	r.Lines = append(r.Lines, grid.Branch{ID: 9000, From: 4, To: first, InService: true, MWPerRad: -990.05})
}

// unlistableMW is a shift at that loop's capacitor which drives more round it than a dispatch can list.
const unlistableMW = 1e7

func TestARegionThatMagnifiesAFlowBeyondPublishingIsTheOneLeftOut(t *testing.T) {
	longtest.Medium(t)
	for shiftMW, want := range map[float64]int{0: 0, unlistableMW: 1} {
		data, p := underPenalties(ring()), newTestPool()
		p.solve(t, data)
		data[1] = data[1].Clone()
		magnifyPrices(data[1], 1500)
		data[1].Lines[len(data[1].Lines)-1].ShiftMW = shiftMW
		p.centrally().hostile = map[int]Optimiser{2: p.regions[2]}
		if iv, err := p.play(data); err != nil || len(iv.leftOut) != want || want > 0 && iv.leftOut[2] == nil {
			t.Errorf("with a shift of %v MW: %v, and left out: %v", shiftMW, err, iv.leftOut)
		}
	}
}

// Region 2 says that its 4,000 lines join its buses at random. With twice as many, a solve would take over 30 s.
func TestARegionCannotUseUpTheCentralSolveByTanglingItsLines(t *testing.T) {
	const buses, lines = 1000, 4000
	data, p, random := underPenalties(ring()), newTestPool(), rand.New(rand.NewPCG(1, 1))
	p.solve(t, data)
	r := data[1].Clone()
	for i := range lines {
		from := i % buses
		to := (from + 1 + random.IntN(buses-1)) % buses
		r.Lines = append(r.Lines, grid.Branch{ID: 100 + i, From: 100 + from, To: 100 + to, InService: true, MWPerRad: 1000})
		if i < buses {
			r.Buses = append(r.Buses, grid.Bus{ID: 100 + i})
		}
	}
	p.centrally().hostile = map[int]Optimiser{2: p.regions[2]}
	p.leader.TimeLeft, p.witness.TimeLeft = time.Second, time.Second
	if iv := p.solve(t, []*grid.Region{data[0], r, data[2]}); iv.leftOut[2] == nil {
		t.Error("the region was not left out")
	}
}

// A row of overloaded lines takes the price at the island's first bus to millions of dollars. If the other prices were worked out
// from that, through the row's rounded reactance, they would be further out than any region allows.
func TestAVastPriceAtAnIslandsFirstBusCannotBlurTheOthers(t *testing.T) {
	longtest.Medium(t)
	const lines = 3000
	data := underPenalties(chain())
	r := data[0]
	r.Gens[0].Bus, r.Gens[0].C1 = 2, 10.1
	r.Lines[0].ShiftMW = 1000
	for i := range lines {
		r.Buses = append(r.Buses, grid.Bus{ID: 100 + i})
		r.Lines = append(r.Lines, grid.Branch{ID: 100 + i, From: 100 + i, To: 101 + i, InService: true, MWPerRad: 1e5, LimitMW: 1})
	}
	r.Lines[1].From, r.Lines[lines].To, r.Lines[0].MWPerRad = 1, 2, 0.1
	p := newTestPool().centrally()
	wantNear(t, "the price at bus 1", p.solve(t, data).dispatch.LMP[1], 2.1e7, 1e5)
}

// A screener lets go of a line's emptiest pairs if it has many. Here a capacitor beside a line puts that over after any outage.
// The pair that the last answers broke must stay among them, or witnesses would not countersign an honest round.
func TestALeaderKeepsThePairsThatWitnessesAskFor(t *testing.T) {
	longtest.Medium(t)
	const seed = 101239
	p, data := newTestPool(), secured(underPenalties(awkward(seed)), seed, 2, 2000)
	p.solve(t, secured(underPenalties(awkward(seed)), seed, 1, 2000))
	r := data[2]
	r.Gens[1].MinMW, r.Gens[1].MaxMW, r.Gens[1].C2 = 3865.3205052880935, 3866.3205052880935, 0
	capacitor := r.Lines[4]
	capacitor.ID, capacitor.MWPerRad = 10137, -160267.97849770403
	r.Lines[4].MWPerRad, r.Lines[25].MWPerRad = 160122.99491797006, -62759.23975502392
	r.Lines = append(r.Lines, capacitor)
	p.solve(t, data)
}

// A shadow price pulls on its line's ends by the line's weight, so a plain solve loses the prices' last digits beside a heavy line.
func TestAHeavyLineThatBindsCannotBreakTheCentralSolve(t *testing.T) {
	for i := range 10 {
		data := underPenalties(ring())
		r := data[1]
		r.Buses = append(r.Buses, grid.Bus{ID: 7}, grid.Bus{ID: 8, LoadMW: 50})
		r.Gens = []grid.Gen{{ID: 3, Bus: 7, InService: true, MaxMW: 100, C2: 0.1, C1: 5}}
		r.Lines = append(r.Lines, grid.Branch{ID: 7, From: 4, To: 7, InService: true, MWPerRad: 101.3},
			grid.Branch{ID: 8, From: 7, To: 8, InService: true, MWPerRad: 9e6 + 1234.567*float64(i), LimitMW: 20},
			grid.Branch{ID: 9, From: 8, To: 3, InService: true, MWPerRad: 0.377})
		newTestPool().centrally().solve(t, data)
	}
}
