package coordinator

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// overduePool solves every interval centrally.
func overduePool() *testPool {
	p := newTestPool()
	p.leader.Overdue, p.witness.Overdue = true, true
	return p
}

// Each grid is solved whole, then with a region absent, and then with ever
// closer guesses at the most load that it can carry.
func TestACentralSolveIsRightInTwoRounds(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range 5 * *Grids {
		p := overduePool()
		if iv := p.solve(t, gridtest.Simulated(seed, 1)); iv.round != 2 {
			t.Errorf("seed %d took %d rounds", seed, iv.round)
		}
		p.absent = map[int]bool{1: true}
		p.solve(t, gridtest.Simulated(seed, 2))
		p.absent = nil
		for low, high := 0.0, 4096.0; high-low > 0.1; {
			data, extraMW := gridtest.Simulated(seed, 1), (low+high)/2
			data[len(data)-1].Buses[0].LoadMW += extraMW
			iv, err := p.play(data)
			if proof, ok := errors.AsType[*model.Infeasible](err); ok && NewSolver(hard).CheckInfeasible(iv.in, resend(t, proof)) {
				high = extraMW
			} else if low = extraMW; err != nil {
				t.Errorf("seed %d, %v MW more: %v", seed, extraMW, err)
			}
		}
	}
}

// Only time or an attack may cost the regions their privacy: not a straggler, nor
// a long run of rounds after convergence.
func TestHonestRegionsAreNotAskedForTheirData(t *testing.T) {
	t.Parallel()
	for seed := range 3 * *Grids {
		p := newTestPool()
		switch seed % 3 {
		case 1:
			p.lateness = func(region int, _ uint64) int { return 12 * (1 / region) }
		case 2:
			p.minRounds = 3 * model.BidStep
		}
		for interval := range 3 {
			if iv := p.solve(t, gridtest.Simulated(seed, interval)); iv.disclosed() {
				t.Errorf("seed %d, interval %d, after %d rounds", seed, interval, iv.round)
			}
		}
	}
}

func TestALeaderCannotAskForDataWithoutCause(t *testing.T) {
	p := newTestPool()
	p.before = func(iv *interval) {
		asked, err := (&Solver{Overdue: true}).Solve(iv.in)
		if err != nil || !asked.Slices[0].Disclose {
			t.Fatalf("an overdue leader did not ask: %v", err)
		}
		early, late := NewSolver(hard).Check(iv.in, asked), (&Solver{Overdue: true}).Check(iv.in, asked)
		asked.Slices[0].Prices[0]++
		if skewed := NewSolver(hard).Check(iv.in, asked); early != check.Doubtful || late != check.Follows || skewed != check.Contradicts {
			t.Errorf("the request is %v, when overdue it %v, and skewed it %v", early, late, skewed)
		}
	}
	p.solve(t, ring())
}

// A leader alters one number of a schedule, by anything from a last digit up.
// Whatever a witness accepts, every region must be able to sign.
func TestNoScheduleThatWitnessesAcceptIsDeclined(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	verdicts := map[check.Verdict]int{}
	for seed := range 2 * *Grids {
		p, random := overduePool(), rand.New(rand.NewPCG(uint64(seed), 0))
		iv := p.solve(t, gridtest.Simulated(seed, 1))
		for range 50 {
			u, by := resend(t, iv.updates[1]), random.NormFloat64()*math.Pow(10, -11+10*random.Float64())
			s := &u.Slices[random.IntN(len(u.Slices))]
			lists := [][]float64{s.Prices, s.Angles, s.TieShadows, s.Schedule.OutputMW}
			list := lists[random.IntN(len(lists))]
			if len(list) == 0 {
				continue
			}
			list[random.IntN(len(list))] += by
			verdict := NewSolver(hard).Check(iv.in, u)
			if verdicts[verdict]++; verdict != check.Follows {
				continue
			}
			if math.Abs(by) > 0.01 && len(s.Prices) > 1 && !slices.Equal(list, s.Angles) {
				t.Errorf("seed %d: a lie of %g follows", seed, by)
			}
			iv.round++
			iv.final, iv.updates = iv.round, append(iv.updates, u)
			for i, in := range iv.in {
				answer, err := p.regions[in.Region].Step(iv.round, 2, &u.Slices[i])
				if err != nil || check.Answer(in.Report, &u.Slices[i], answer) != nil {
					t.Fatalf("seed %d: region %d cannot answer: %v", seed, in.Region, err)
				}
			}
			if err := iv.finish(); err != nil {
				t.Errorf("seed %d, a lie of %g: %v", seed, by, err)
			}
		}
	}
	if t.Log(verdicts); len(verdicts) < 3 {
		t.Error("too little was tested")
	}
}

// garble gives a region figures that are valid, and like no real grid's.
func garble(r *grid.Region, random *rand.Rand) {
	for range 1 + random.IntN(6) {
		switch kind := random.IntN(8); {
		case kind < 4 && len(r.Gens) > 0:
			g := &r.Gens[random.IntN(len(r.Gens))]
			switch kind {
			case 0:
				g.C1 = gridtest.Wildly(random, 6)
			case 1:
				g.C2 = math.Abs(gridtest.Wildly(random, 6))
			default:
				g.MinMW, g.MaxMW = min(g.MinMW, -math.Abs(gridtest.Wildly(random, 7))), max(g.MaxMW, math.Abs(gridtest.Wildly(random, 7)))
			}
		case kind < 7 && len(r.Lines) > 0:
			l := &r.Lines[random.IntN(len(r.Lines))]
			switch kind {
			case 4:
				l.MWPerRad = 100 * gridtest.Wildly(random, 8) // the independent check has too few digits for more
			case 5: // all but cancels its neighbour in the list
				l.MWPerRad = -r.Lines[random.IntN(len(r.Lines))].MWPerRad * (1 + gridtest.Wildly(random, 6)/1e6)
			default:
				l.ShiftMW = gridtest.Wildly(random, 9)
			}
			l.LimitMW *= float64(random.IntN(2))
		default:
			r.Buses[random.IntN(len(r.Buses))].LoadMW += gridtest.Wildly(random, 7)
		}
	}
}

// A region can choose its figures to break the solver. It is then left out, or
// the interval is proven infeasible. No other region suffers.
func TestWildFiguresCostOnlyTheirOwnRegion(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	ends := map[string]int{}
	seeds := []int{401, 2528} // an island that is out by under a watt, and a capacitor that cancels the line beside it
	for seed := range 20 * *Grids {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		data := gridtest.Simulated(seed, 2)
		liar := data[seed%len(data)]
		garble(liar, rand.New(rand.NewPCG(uint64(seed), 0)))
		if _, _, err := region.New().Open(liar); err != nil {
			continue
		}
		out := Attack{Before: gridtest.Simulated(seed, 1), Data: data, Liar: liar.ID, OverdueTicks: 1000,
			Wrap: func(r *region.Region) Optimiser { return r }}.Play()
		switch {
		case out.Err != nil || out.Proof != nil && !slices.Equal(out.Proof.Regions, []int{liar.ID}):
			t.Errorf("seed %d, region %d: %+v", seed, liar.ID, out)
		case out.Proof != nil:
			ends["refused"]++
		case out.LeftOut != nil:
			ends["left out"]++
		default:
			ends["saved"]++
		}
	}
	t.Log(ends)
}
