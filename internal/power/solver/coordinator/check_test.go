package coordinator

import (
	"math"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

// resend returns what a receiver would decode.
func resend[T any, P wire.Pointer[T]](t testing.TB, v P) P {
	t.Helper()
	if s, ok := any(v).(*model.StandIn); ok {
		return any(reopened(t, s)).(P)
	}
	received := P(new(T))
	if err := wire.Decode(wire.Encode(v), received); err != nil {
		t.Fatal(err)
	}
	return received
}

func shift(list []float64, by float64) bool {
	for i := range list {
		list[i] += by
	}
	return len(list) > 0
}

// Each lie alters a slice, and reports whether there was anything to alter.
var lies = map[string]func(s *model.Slice) bool{
	"all prices":    func(s *model.Slice) bool { return shift(s.Prices, 0.05) },
	"one price":     func(s *model.Slice) bool { return shift(s.Prices[len(s.Prices)-1:], -0.05) },
	"angles":        func(s *model.Slice) bool { return shift(s.Angles, 1e-4) },
	"tie shadows":   func(s *model.Slice) bool { return shift(s.TieShadows, 0.05) },
	"line shadows":  func(s *model.Slice) bool { return shift(s.LineShadows, 0.05) },
	"eps":           func(s *model.Slice) bool { s.SlopeScale *= 1.001; return true },
	"error":         func(s *model.Slice) bool { s.ErrorMW++; return true },
	"peak":          func(s *model.Slice) bool { s.LargestMultiplier++; return true },
	"closing":       func(s *model.Slice) bool { s.Closing = !s.Closing; return true },
	"relaxation":    func(s *model.Slice) bool { s.RelaxationMW *= 1.01; return true },
	"a short slice": func(s *model.Slice) bool { s.Angles = s.Angles[1:]; return true },
	"no number":     func(s *model.Slice) bool { return shift(s.Prices, math.NaN()) },
}

func TestEveryLieContradictsTheReportsInEveryRound(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range 60 {
		p := newTestPool()
		p.observe = func(iv *interval, honest *model.Update) {
			for name, lie := range lies {
				one, all, told := resend(t, honest), resend(t, honest), false
				for i := range all.Slices {
					told = lie(&all.Slices[i]) || told
				}
				for _, s := range all.Slices { // a careful liar keeps this consistent
					if name == "all prices" && s.Angles[0] == 0 && math.Abs(math.Abs(s.Prices[0])-s.LargestMultiplier) < 0.06 {
						for i := range all.Slices {
							all.Slices[i].LargestMultiplier = math.Abs(s.Prices[0])
						}
					}
				}
				if v := iv.witness.Check(iv.in, all); told && v != check.Contradicts {
					t.Fatalf("seed %d, round %d: a lie to all about %s %v", seed, iv.round, name, v)
				}
				if lie(&one.Slices[int(iv.round)%len(one.Slices)]) && iv.witness.Check(iv.in, one) != check.Contradicts {
					t.Fatalf("seed %d, round %d: a lie to one about %s passed", seed, iv.round, name)
				}
			}
		}
		p.solve(t, awkward(seed))
	}
}

// Another processor rounds differently. Changing the last bits of every number
// in the reports does as much, and must never turn an honest leader into a liar.
func TestRoundingNeverCondemnsAnHonestLeader(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	blur := func(list []float64) {
		for i := range list {
			list[i] *= 1 + 1e-15*(2*random.Float64()-1)
		}
	}
	for seed := range 60 {
		p, data := newTestPool(), awkward(seed)
		data[0].Buses[0].LoadMW += float64(seed%3) * 300 // some are infeasible, so prices run away
		p.observe = func(iv *interval, u *model.Update) {
			in := append([]model.Input(nil), iv.in...)
			for i := range in {
				in[i].Report = resend(t, in[i].Report)
				blur(in[i].Report.BaseMW)
				for _, row := range in[i].Report.Slopes {
					blur(row)
				}
			}
			if v := NewSolver(hard).Check(in, resend(t, u)); v != check.Follows {
				t.Fatalf("seed %d, round %d: %v", seed, iv.round, v)
			}
		}
		if _, err := p.play(data); err != nil && seed%3 == 0 {
			t.Fatal(err)
		}
	}
}

// A valid report may hold any numbers at all. The solver must then return an
// update that follows, or an error that names someone.
func TestHostileReportsNeverGetALeaderBlamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 2))
	wild := func(list []float64, digits float64) {
		for i := range list {
			list[i] = random.NormFloat64() * math.Pow(10, digits*random.Float64()-4)
		}
	}
	failures := 0
	for seed := range 300 {
		in := newTestPool().solve(t, awkward(seed)).in
		hostile := &in[seed%len(in)]
		r := resend(t, hostile.Report)
		wild(r.BaseMW, float64(seed%20))
		r.Slopes = nil
		for size := len(r.BaseMW); size > 0; size -= 1 + random.IntN(3) {
			r.Slopes = append(r.Slopes, make([]float64, size))
			wild(r.Slopes[len(r.Slopes)-1], float64(seed%13))
		}
		if hostile.Report = r; region.ValidateReport(r, hostile.Equivalent) != nil {
			continue
		}
		u, err := NewSolver(hard).Solve(in)
		if failure, ok := err.(*model.Failure); ok && len(failure.Suspects) > 0 {
			failures++
		} else if err != nil || NewSolver(hard).Check(in, u) != check.Follows {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if failures > 15 {
		t.Errorf("%d of 300 hostile reports stopped the solver", failures)
	}
}

func TestARegionWillNotSignAWrongResult(t *testing.T) {
	data := gridtest.Random(4, 120, 4).Regions()
	iv := newTestPool().solve(t, data)
	own := data[0]
	neighbour := own.Ties[0].Neighbour
	for name, alter := range map[string]func(r *model.Result, far map[int]*model.Boundary){
		"an output": func(r *model.Result, _ map[int]*model.Boundary) {
			r.Outputs.Gens[0].MW = model.Rounded(r.Outputs.Gens[0].MW+0.01, model.StepsPerUnit)
		},
		"a price": func(r *model.Result, _ map[int]*model.Boundary) {
			r.Outputs.Prices[0].LMP = model.Rounded(r.Outputs.Prices[0].LMP+0.001, model.StepsPerUnit)
		},
		"the cost": func(r *model.Result, _ map[int]*model.Boundary) {
			r.Outputs.CostPerH = model.Rounded(r.Outputs.CostPerH+0.01, model.StepsPerDollar)
		},
		"a missing generator": func(r *model.Result, _ map[int]*model.Boundary) { r.Outputs.Gens = r.Outputs.Gens[1:] },
		"a missing price":     func(r *model.Result, _ map[int]*model.Boundary) { r.Outputs.Prices = r.Outputs.Prices[1:] },
		"a tie's limit":       func(r *model.Result, _ map[int]*model.Boundary) { r.Boundary.Ratings.Ties[0].LimitMW++ },
		"far angles":          func(_ *model.Result, far map[int]*model.Boundary) { shift(far[neighbour].Angles, 1e-6) },
		"far prices":          func(_ *model.Result, far map[int]*model.Boundary) { shift(far[neighbour].Prices, 1e-4) },
		"far shadow prices":   func(_ *model.Result, far map[int]*model.Boundary) { shift(far[neighbour].TieShadows, 1e-4) },
		"malformed far end":   func(_ *model.Result, far map[int]*model.Boundary) { far[neighbour].Angles = nil },
		"a missing neighbour": func(_ *model.Result, far map[int]*model.Boundary) { delete(far, neighbour) },
	} {
		result, far := resend(t, iv.results[own.ID]), map[int]*model.Boundary{}
		for id, b := range iv.boundaries {
			far[id] = resend(t, b)
		}
		if err := check.Result(own, result, far); err != nil {
			t.Fatal(err)
		}
		if alter(result, far); check.Result(own, result, far) == nil {
			t.Errorf("it signed after a change to %s", name)
		}
	}
}

// The most patient lie is to solve another problem honestly: every region then
// converges. Someone must still refuse to sign.
func TestTheOptimumOfAnotherProblemIsNotSigned(t *testing.T) {
	for name, alter := range map[string]func(data []*grid.Region){
		"a derated line":  func(data []*grid.Region) { data[1].Lines[0].LimitMW -= 0.01 },
		"an uprated line": func(data []*grid.Region) { data[1].Lines[0].LimitMW += 0.01 },
		"more load":       func(data []*grid.Region) { data[1].Buses[0].LoadMW += 1e-4 },
		"a dearer offer":  func(data []*grid.Region) { data[0].Gens[0].C1 += 0.001 },
	} {
		truth, told := ring(), ring()
		truth[1].Lines[0].LimitMW, told[1].Lines[0].LimitMW = 35, 35
		alter(told)
		iv, signed := newTestPool().solve(t, told), 0
		for _, data := range truth {
			// The sums are restated, so that they are not what gives the lie away.
			r, prices := iv.results[data.ID], []float64{}
			for _, p := range r.Outputs.Prices {
				prices = append(prices, p.LMP)
			}
			r.Outputs = interior.Publish(data, iv.regions[data.ID].Network, interior.InjectedMW(&r.Outputs), prices, &r.Boundary)
			if check.Result(data, r, iv.boundaries) == nil {
				signed++
			}
		}
		if signed != 2 {
			t.Errorf("with %s, %d of 3 regions signed; the one lied about should not", name, signed)
		}
	}
}
