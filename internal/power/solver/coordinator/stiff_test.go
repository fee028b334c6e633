package coordinator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// judgedPU is small enough to stand for zero, and large enough for the
// independent check, which has only a float64's digits.
const judgedPU = 1e-10

// withBreakers turns four in ten branches of a random grid into breakers of that
// reactance: ties and lines, in series, in parallel and in loops. Many are rated
// close to their flow. The twin is the same grid as the independent check can read it.
func withBreakers(seed int, reactancePU float64) (data, twin []*grid.Region) {
	buses := []int{8, 20, 50, 120}[seed%4]
	g, random := gridtest.Random(uint64(seed), buses, 1+seed/4%8), rand.New(rand.NewPCG(uint64(seed), 1))
	var breakers []*grid.CaseBranch
	for i := range g.Case.Branches {
		if b := &g.Case.Branches[i]; random.IntN(10) < 4 {
			b.ReactancePU, b.Tap, b.ShiftDeg = max(reactancePU, judgedPU), 0, 0
			breakers = append(breakers, b)
		} else {
			b.ReactancePU = math.Abs(b.ReactancePU) // a capacitor may have lost the twin that outweighed it
		}
	}
	flowMW := gridtest.Flows(g.Regions(), g.WitnessMW)
	for i := range g.Case.Branches {
		if b := &g.Case.Branches[i]; b.LimitMW > 0 {
			b.LimitMW = math.Abs(flowMW[b.ID])*(1.02+random.Float64()) + 1
		}
	}
	twin = g.Regions()
	for _, b := range breakers {
		b.ReactancePU = reactancePU
	}
	return g.Regions(), twin
}

// judgedAs has the independent check read the twin's branches.
func judgedAs(twin []*grid.Region) *testPool {
	p := newTestPool()
	p.judge = func(data []*grid.Region) {
		for i, r := range data {
			judged := *r
			judged.Lines, judged.Ties, data[i] = twin[i].Lines, twin[i].Ties, &judged
		}
	}
	return p
}

func TestBreakersReachTheOptimumColdWarmAndWithARegionAbsent(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, reactancePU := range []float64{1e-6, 1e-7, 1e-8, 1e-10, 1e-13, 0} {
		t.Run(fmt.Sprint(reactancePU), func(t *testing.T) {
			for seed := range longtest.Choose(16, 64) {
				data, twin := withBreakers(seed, reactancePU)
				p := judgedAs(twin)
				for turn := range min(4, len(data)+1) {
					if turn >= 2 {
						p.absent = map[int]bool{data[turn-1].ID: true}
					}
					if iv, err := p.play(data); err != nil || iv.round > 30 {
						t.Errorf("seed %d, interval %d: %d rounds, %v", seed, turn+1, iv.round, err)
						break
					}
				}
			}
		})
	}
}

// breakerRing is ring with a breaker for the tie between buses 2 and 3.
func breakerRing() []*grid.Region {
	data := ring()
	data[0].Ties[0].MWPerRad, data[1].Ties[0].MWPerRad = grid.BreakerMWPerRad, grid.BreakerMWPerRad
	return data
}

// Were tolerances to grow with a breaker's weight, any flow could be said to
// cross it, and its ends could share any price.
func TestABreakerHidesNoLie(t *testing.T) {
	twin := ring()
	twin[0].Ties[0].MWPerRad, twin[1].Ties[0].MWPerRad = 100/judgedPU, 100/judgedPU
	data := breakerRing()
	iv := judgedAs(twin).solve(t, data)
	for name, lie := range map[string]func(near, far *model.Slice){
		"a kilowatt more across it": func(near, _ *model.Slice) { near.FineAngles[1] += 1e-3 / grid.BreakerMWPerRad },
		"both its ends' angles":     func(near, far *model.Slice) { near.Angles[1], far.Angles[0] = near.Angles[1]+1e-6, far.Angles[0]+1e-6 },
		"both its ends' prices":     func(near, far *model.Slice) { near.Prices[1], far.Prices[0] = near.Prices[1]+1e-3, far.Prices[0]+1e-3 },
	} {
		told := func(honest *model.Update) *model.Update {
			u := resend(t, honest)
			lie(&u.Slices[0], &u.Slices[1])
			return u
		}
		honest, err := NewSolver(hard).Solve(iv.in)
		if err != nil {
			t.Fatal(err)
		}
		if v := NewSolver(hard).Check(iv.in, told(honest)); v != check.Contradicts {
			t.Errorf("a lie about %s %v", name, v)
		}
		// Region 2 has no generator, so only its border can give the lie away.
		u, boundaries := told(iv.updates[iv.final-1]), map[int]*model.Boundary{}
		for i, r := range data {
			boundaries[r.ID] = model.NewBoundary(iv.in[i].Equivalent, &u.Slices[i], nil, nil)
		}
		if check.StandIn(iv.standIns[2], boundaries[2], boundaries) == nil {
			t.Errorf("a lie about %s passed the check of a border", name)
		}
	}
}

// Generators answer to the coarse part of a price alone, so a large fine part
// would show the network one price and them another.
func TestFinePartsHoldOnlyLastDigits(t *testing.T) {
	in := make([]model.Input, 3)
	for i, r := range breakerRing() {
		e, report, err := region.New().Open(r)
		if err != nil {
			t.Fatal(err)
		}
		in[i] = model.Input{Region: r.ID, Equivalent: e, Report: report}
	}
	u, err := NewSolver(hard).Solve(in)
	if err != nil {
		t.Fatal(err)
	}
	bare := resend(t, u)
	bare.Slices[2].FineAngles = nil
	if v := NewSolver(hard).Check(in, bare); v != check.Contradicts {
		t.Errorf("an update that sends a region no fine angles %v", v)
	}
	s := u.Slices[1]
	s.Prices, s.FinePrices = slices.Clone(s.Prices), slices.Clone(s.FinePrices)
	s.Prices[0]--
	s.FinePrices[0]++
	if s.Validate(in[1].Equivalent, 0, 0) == nil || model.NewBoundary(in[1].Equivalent, &s, nil, nil).Validate() == nil {
		t.Error("a fine part of $1/MWh is valid")
	}
}

func TestAnOverloadedBreakerIsProvenInfeasible(t *testing.T) {
	for _, inside := range []bool{false, true} {
		data, want := breakerRing(), "branch 11 (a tie"
		data[0].Ties[0].LimitMW, data[1].Ties[0].LimitMW = 10, 10
		if inside {
			data, want = ring(), "branch 2 (region 2)"
			data[1].Lines[0].MWPerRad, data[1].Lines[0].LimitMW = grid.BreakerMWPerRad, 1
		}
		data[2].Buses[0].LoadMW = 250
		if _, proof := newTestPool().refuse(t, data); !strings.Contains(proof.Cause, want) {
			t.Errorf("the cause is %v, want %s", proof, want)
		}
	}
}

func TestBreakersAreSolvedCentrallyToo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range 64 {
		data, twin := withBreakers(seed, 0)
		p := judgedAs(twin)
		p.leader.Overdue, p.witness.Overdue = true, true
		iv, err := p.play(data)
		if err != nil || !iv.updates[iv.final-1].Slices[0].Disclose {
			t.Errorf("seed %d: no central solve in %d rounds: %v", seed, iv.round, err)
		}
	}
}

// A breaker between two boundary buses is in its region's sheet. Every party must find the same factors for it.
func TestBreakersHoldAfterTheLossOfAnyLine(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range longtest.Choose(24, 96) {
		data, twin := withBreakers(seed, 0)
		var lines grid.Contingencies
		for _, r := range data {
			for _, l := range r.Lines {
				if !sparse.Stiff(l.MWPerRad) {
					lines.Branches = append(lines.Branches, l.ID)
				}
			}
		}
		slices.Sort(lines.Branches)
		for _, r := range slices.Concat(priced(data), priced(twin)) {
			secured([]*grid.Region{r}, uint64(seed), 0, 2000)
			r.Contingencies = lines
		}
		if iv, err := judgedAs(twin).play(data); err != nil {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		}
	}
}

func TestAFinePartTakesOneByteUnlessTheMarketIsStiff(t *testing.T) {
	iv, needed := newTestPool().solve(t, congested()), false
	for _, s := range iv.updates[iv.final-1].Slices {
		needed = needed || !dense.Within(0, s.FineAngles...)
		bare := s
		bare.FineAngles, bare.FinePrices = nil, nil
		if extra := len(wire.Encode(&s)) - len(wire.Encode(&bare)); extra != 2*len(s.Angles) {
			t.Errorf("the fine parts of %d buses take %d bytes", len(s.Angles), extra)
		}
		if !slices.Equal(resend(t, &s).FineAngles, s.FineAngles) {
			t.Errorf("the encoding changes %v", s.FineAngles)
		}
	}
	if !needed {
		t.Error("every fine part is zero")
	}
}
