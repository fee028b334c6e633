package coordinator

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// disclosures returns the inputs of a central solve, and how much work that takes.
func disclosures(t *testing.T, data []*grid.Region) ([]model.Input, time.Duration) {
	iv := newTestPool().centrally().solve(t, data)
	in, s := iv.inputs[iv.final-1], NewSolver(data[0].Penalties)
	if _, err := s.Solve(in); err != nil {
		t.Fatal(err)
	}
	return in, s.Worked()
}

func TestASolveEndsWhenTheTimeThatIsLeftDoes(t *testing.T) {
	in, needed := disclosures(t, priced(gridtest.Random(1, 120, 4).Regions()))
	s := NewSolver(penalties)
	s.TimeLeft = needed / 10
	if _, err := s.Solve(in); !errors.As(err, new(*model.Failure)) || s.Worked() > needed*2/3 {
		t.Errorf("with %v left, a solve that needs %v worked for %v, and ended in %v", s.TimeLeft, needed, s.Worked(), err)
	}
	s.TimeLeft = needed
	if _, err := s.Solve(in); err != nil {
		t.Errorf("with time enough: %v", err)
	}
}

// Such an offer is dispatched like any other, and its operator is warned.
func TestAnOfferThatOutbidsThePenaltyPricesIsDispatchedInTime(t *testing.T) {
	for _, c := range []struct {
		offer   grid.Gen
		outlier bool
	}{
		{grid.Gen{MaxMW: 1e4, C1: -1e4}, true}, {grid.Gen{MinMW: -1e4, C1: 1e4}, true},
		{grid.Gen{MaxMW: 1e5, C1: -1700}, false}, {grid.Gen{MinMW: -1e5, C1: 5700}, false},
		{grid.Gen{MaxMW: 1e5, C1: 1e5}, false}, {grid.Gen{MaxMW: 500, C1: -1e4}, false},
	} {
		data, g := priced(ring()), c.offer
		g.ID, g.Bus, g.InService = 9, 3, true
		data[1].Gens = []grid.Gen{g}
		in, needed := disclosures(t, data)
		s := NewSolver(penalties)
		s.TimeLeft = needed
		if _, err := s.Solve(in); err != nil {
			t.Errorf("%+v: the solve ended in %v", g, err)
		}
		r := region.New()
		if _, _, err := r.Open(data[1]); err != nil || strings.Contains(r.Outlier(), "generator 9") != c.outlier {
			t.Errorf("%+v: its operator is told %q", g, r.Outlier())
		}
	}
}

// opened returns cold regions, and their opening reports as inputs.
func opened(t *testing.T, data []*grid.Region) (regions []*region.Region, in []model.Input) {
	for _, d := range data {
		r := region.New()
		e, report, err := r.Open(d)
		if err != nil {
			t.Fatal(err)
		}
		regions, in = append(regions, r), append(in, model.Input{Region: d.ID, Equivalent: e, Report: report})
	}
	return regions, in
}

// No one of these figures is unusual, but together they make hundreds of limits bind. Nobody may be left out for that.
func TestARegionThatFillsHundredsOfLinesCostsNobodyItsPlace(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, fill := range map[string]func(*grid.Region){
		"its own": func(r *grid.Region) {
			for i := range r.Lines {
				r.Lines[i].LimitMW = 0.01
			}
		},
		"the others'": func(r *grid.Region) {
			for i := range r.Lines {
				r.Lines[i].LimitMW = 0
			}
			for i := range r.Buses {
				r.Buses[i].LoadMW = 0
			}
			for i := range r.Gens {
				g := &r.Gens[i]
				if g.C2, g.C1, g.MinMW, g.MaxMW = 0, -1700, 0, 9e4; i%2 == 0 {
					g.C1, g.MinMW, g.MaxMW = 5700, -9e4, 0
				}
			}
		},
	} {
		data := priced(gridtest.Random(1, 1800, 3).Regions())
		liar := slices.MaxFunc(data, func(a, b *grid.Region) int { return len(a.Lines) - len(b.Lines) })
		fill(liar)
		regions, in := opened(t, data)
		s := NewSolver(penalties)
		s.Overdue, s.TimeLeft = true, 4*time.Second
		request, err := s.Solve(in)
		for i := 0; i < len(in) && err == nil; i++ {
			in[i].Report, err = regions[i].Step(1, 0, &request.Slices[i])
		}
		if err != nil {
			t.Fatal(err)
		}
		_, err = s.Solve(in)
		if err != nil || s.Worked() > s.TimeLeft/8 {
			t.Errorf("with %s lines full, the solve ended after %v in %v", name, s.Worked(), err)
		}
	}
}

func TestARoundThatIsSlowToClearLeavesTimeForTheCentralSolve(t *testing.T) {
	t.Parallel()
	regions, in := opened(t, priced(gridtest.Random(1, 1200, 2).Regions()))
	liar, branches := region.Copy{Region: regions[1]}, []int{}
	for l, line := range liar.Region.Network.Lines {
		liar.Region.Network.Lines[l].LimitMW = 0.01
		branches = append(branches, line.ID)
	}
	in[1].Report = liar.Reopen(branches)
	leader, witness := NewSolver(penalties), NewSolver(penalties)
	leader.TimeLeft, witness.TimeLeft = 200*time.Millisecond, 200*time.Millisecond
	u, err := leader.Solve(in)
	if err != nil || !u.Slices[0].Disclose || leader.Worked() > leader.TimeLeft/2 {
		t.Fatalf("the round ended after %v in %v", leader.Worked(), err)
	}
	if verdict := witness.Check(in, u); verdict != check.Follows || witness.Worked() > witness.TimeLeft/4 {
		t.Errorf("after %v the witness says %v", witness.Worked(), verdict)
	}
}

// An absent region cannot be left out, so the time must not depend on what it has left behind.
func TestAStandInWithEveryLineFullIsSolvedInTheUsualTime(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	var worked []time.Duration
	for _, burden := range []string{"honest", "ratings"} {
		p, data := overduePool(), priced(gridtest.Random(1, 1800, 3).Regions())
		liar := gridtest.Largest(data)
		gridtest.Burdens[burden](liar, data, penalties)
		p.solve(t, data)
		data = priced(gridtest.Random(1, 1800, 3).Regions())
		for _, r := range data {
			r.Buses[0].LoadMW += 20
		}
		p.absent, p.judgeHeld = map[int]bool{liar.ID: true}, true
		before := p.leader.Worked()
		p.solve(t, data)
		worked = append(worked, p.leader.Worked()-before)
	}
	if worked[1] > 3*worked[0] {
		t.Errorf("an ordinary stand-in took %v, and the full one %v", worked[0], worked[1])
	}
}

// An update that breaks a new pair is still a sound round, so a leader need not ask for the regions' data.
func TestALeaderThatHasNoTimeToClearAgainIssuesWhatItHas(t *testing.T) {
	t.Parallel()
	tried := 0
	for seed := range uint64(10) {
		iv := biddingPool(t).solve(t, secured(gridtest.RandomMarket(seed, 0), seed, 0, 2000))
		for _, in := range iv.inputs {
			leader, clearings := SolverUnder(iv.leader.rules()), 0
			plain, err := leader.market(in)
			if err != nil || plain.Disclosed() {
				continue
			}
			u, err := leader.withPairs(plain, func(m *market.Problem) (*model.Update, error) {
				clearings++
				if clearings == 2 {
					m.Meter.Limit = m.Meter.Spent
					return nil, &model.Failure{Cause: "the time is up"}
				}
				return leader.next(m)
			})
			if clearings < 2 {
				continue
			}
			tried++
			if err != nil || u.Slices[0].Disclose || SolverUnder(iv.leader.rules()).Check(in, u) != check.Follows {
				t.Errorf("seed %d: no round that follows was issued: %v", seed, err)
			}
		}
	}
	if tried == 0 {
		t.Error("no round was cleared again")
	}
}
