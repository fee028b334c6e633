package coordinator_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// lastRoundWithCuts plays a pool in which region 2 is held at a guess that puts 50 MW on a line of 10.
func lastRoundWithCuts(t *testing.T, m grid.Market) (in []model.Input, u *model.Update) {
	playWithCuts(t, m, func(_ int, inputs []model.Input, update *model.Update) { in, u = slices.Clone(inputs), update })
	return in, u
}

func playWithCuts(t *testing.T, m grid.Market, keep func(int, []model.Input, *model.Update)) {
	c := &grid.Case{BaseMVA: 100}
	for bus, mw := range []float64{80, 100, 0} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus + 1, LoadMW: mw}})
		c.Gens = append(c.Gens, grid.Gen{ID: bus + 1, Bus: bus + 1, InService: true, MaxMW: 200, C1: 20, C2: 0.01})
	}
	c.Branches = []grid.CaseBranch{
		{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1},
		{ID: 2, From: 2, To: 3, InService: true, ReactancePU: 0.1, LimitMW: 10},
	}
	regions := c.Split(map[int]int{1: 1, 2: 2, 3: 2})
	guess := model.Guess{MW: 50, SpareMW: 150}
	x := interior.Fixed{
		Equipment: grid.Region{ID: 2, Lines: regions[1].Lines, Ties: regions[1].Ties}, GivesWay: true,
		Buses: map[int]interior.FixedBus{2: {NetMW: -50, Guess: guess}, 3: {NetMW: 50, Guess: guess}},
	}
	f, err := x.Freeze(m.Contingencies)
	if err != nil {
		t.Fatal(err)
	}
	s, err := interior.Open(f)
	if err != nil {
		t.Fatal(err)
	}
	data := []*grid.Region{regions[0].Under(m, nil), regions[1].Under(m, nil)}
	if out := new(solve.Pool).Interval(t.Context(), data, solve.Options{Absent: map[int]*model.StandIn{2: s}, Alter: keep}); out.Refusal != nil {
		t.Fatal(out.Refusal)
	}
}

func TestAWitnessGrantsACentralSolveThatOnlyCutsCallFor(t *testing.T) {
	witness := coordinator.SolverUnder(grid.DefaultMarket())
	playWithCuts(t, grid.DefaultMarket(), func(round int, in []model.Input, u *model.Update) {
		if witness.Check(in, u) != check.Follows {
			t.Errorf("round %d is not accepted", round)
		}
	})
}

func TestALeaderHasNoSayInTheCuts(t *testing.T) {
	for _, m := range []grid.Market{{}, grid.DefaultMarket()} {
		in, honest := lastRoundWithCuts(t, m)
		witness := coordinator.SolverUnder(m)
		if witness.Check(in, honest) != check.Follows || examine.Disprove(model.CutInputs(in, honest), m.Penalties, honest) != nil {
			t.Error("the honest cuts are not accepted")
		}
		uncut := *in[1].StandIn
		uncut.GivesWay = false
		for name, s := range map[string]*model.StandIn{"no cuts": &uncut, "more than is needed": in[1].StandIn.Cut(model.Cuts{45, -45})} {
			chosen := slices.Clone(in)
			chosen[1].StandIn = s
			u, err := coordinator.SolverUnder(m).Solve(chosen)
			proof, refuses := errors.AsType[*model.Infeasible](err)
			if err != nil && !refuses {
				t.Fatal(name, err)
			}
			if refuses && witness.CheckInfeasible(in, proof) || !refuses && witness.Check(in, u) == check.Follows {
				t.Errorf("a witness accepts %s", name)
			}
		}
	}
}

func TestNoCutPassesAUnitsCapacityOrAddsLoad(t *testing.T) {
	in, u := lastRoundWithCuts(t, grid.Market{})
	for _, cuts := range []model.Cuts{{51, -51}, {-51, 51}, {0, 151}, {251, 0}, {40}} {
		slice := u.Slices[1]
		slice.Cuts = cuts
		if _, err := in[1].StandIn.Boundary(&slice); err == nil {
			t.Errorf("cuts of %v are taken", cuts)
		}
	}
}

// An examination makes the checks of every agent and auditor.
func TestReplicasThatAllLieHaveNoSayInTheCuts(t *testing.T) {
	if openbug.Expect(t, `a cut that was not needed`) {
		return
	}
	in, _ := lastRoundWithCuts(t, grid.Market{})
	in[1].StandIn = in[1].StandIn.Cut(model.Cuts{45, -45})
	u, err := coordinator.SolverUnder(grid.Market{}).Solve(in)
	if err != nil {
		t.Fatal(err)
	}
	if examine.Disprove(in, grid.Penalties{}, u) == nil {
		t.Error("the agents would seal a cut that was not needed")
	}
}

func TestMalformedCutsAndGuessesAreRefused(t *testing.T) {
	in, u := lastRoundWithCuts(t, grid.Market{})
	s, slice := in[1].StandIn, u.Slices[1]
	b, err := s.Boundary(&slice)
	if err != nil {
		t.Fatal(err)
	}
	for _, guesses := range [][]model.Guess{{{}}, {{MW: -1}, {}}} {
		f := s.Frozen
		f.Guesses = guesses
		if _, err := interior.Open(&f); err == nil {
			t.Errorf("guesses of %v are taken", guesses)
		}
	}
	slice.Disclose = false
	if _, err := s.Boundary(&slice); err == nil {
		t.Error("an ordinary round may have cuts")
	}
	cut := s.Cut(b.Cuts)
	b.Cuts = model.Cuts{0, 0}
	if b.Validate() == nil {
		t.Error("cuts of nothing are taken")
	}
	if err := check.StandIn(cut, b, nil); err == nil {
		t.Error("invalid cuts pass an audit")
	}
	b.Cuts = model.Cuts{1, -1}
	other := check.StandIn(cut, b, nil)
	b.Cuts = cut.Cuts
	if other == nil || fmt.Sprint(other) == fmt.Sprint(check.StandIn(cut, b, nil)) { // which lacks the neighbour
		t.Error("an audit does not notice other cuts than the stand-in's")
	}
}

func TestAnOutlookHasNoAbsentRegionGiveWay(t *testing.T) {
	m, requests := grid.DefaultMarket(), 0
	playWithCuts(t, m, func(round int, in []model.Input, u *model.Update) {
		if !u.Slices[0].Disclose || u.Slices[0].Closing || requests > 0 {
			return
		}
		requests++
		if own, err := coordinator.SolverUnder(m).Offshoot(m).Solve(in); err != nil || own.Slices[0].Disclose {
			t.Errorf("in round %d it asks for the regions' data, or fails: %v", round, err)
		}
	})
	if requests == 0 {
		t.Error("the binding run has needed no central solve either")
	}
}
