package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// exactFit is a ring of three regions. Their load is exactly what the cheap generators can make.
func exactFit() []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for id := 1; id <= 3; id++ {
		regionOf[id] = id
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: 100}})
		c.Gens = append(c.Gens, grid.Gen{ID: id, Bus: id, InService: true, MaxMW: 50 * float64(id), C1: 35},
			grid.Gen{ID: 3 + id, Bus: id, InService: true, MaxMW: 50, C1: 300})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: id, To: id%3 + 1, InService: true, ReactancePU: 0.1})
	}
	return c.Split(regionOf)
}

// Region 1 holds the root. Tie 1 hangs region 2 from it, tie 3 hangs region 3, and tie 2 joins those two.
func TestRegionsAcceptOnlyATrueSumOfTheirIsland(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, exactFit())
	for _, c := range []struct {
		want string
		lie  func(ties *[4]model.IslandTie, surplusMW *float64) // by ID, and at the root
	}{
		{"", func(*[4]model.IslandTie, *float64) {}},
		{"not the relaxation that its price calls for", func(_ *[4]model.IslandTie, mw *float64) { *mw += model.IslandRelaxationMW(model.LeastRelaxationMW(0)) }},
		{"do not add up", func(ties *[4]model.IslandTie, mw *float64) { ties[1].SurplusMW += 5e-7 }},
		{"no one way", func(ties *[4]model.IslandTie, _ *float64) { ties[2].Depth, ties[2].FromBelow = 2, true }},
		{"no one way", func(ties *[4]model.IslandTie, _ *float64) { ties[1].RootRegion, ties[1].RootBus = 3, 3 }},
		{"no one way", func(ties *[4]model.IslandTie, _ *float64) { ties[1].RootRegion, ties[1].RootBus = 3, 1 }},
		{"no one way", func(ties *[4]model.IslandTie, _ *float64) { ties[1].RootRegion, ties[1].RootBus = 2, 2 }},
		{"out of place", func(ties *[4]model.IslandTie, _ *float64) { ties[2].RootRegion = 2 }},
		{"out of place", func(ties *[4]model.IslandTie, _ *float64) { ties[2].RootBus = 2 }},
		{"out of place", func(ties *[4]model.IslandTie, _ *float64) { ties[1].Depth = 2 }},
		{"out of place", func(ties *[4]model.IslandTie, _ *float64) { ties[3] = ties[2] }}, // region 3 would be a second root
		{"do not agree on its place", func(ties *[4]model.IslandTie, _ *float64) { ties[2] = model.IslandTie{} }},
	} {
		var ties [4]model.IslandTie
		for _, b := range iv.boundaries {
			for i, tie := range b.Ties {
				ties[tie.ID] = b.Islands[i]
			}
		}
		extraMW, told := 0.0, map[int]*model.Boundary{}
		c.lie(&ties, &extraMW)
		for region, b := range iv.boundaries {
			told[region] = resend(t, b)
			for i, tie := range b.Ties {
				told[region].Islands[i] = ties[tie.ID]
			}
		}
		var complaints []string
		for region, b := range told {
			s := p.standIns[region]
			injectionsMW := slices.Clone(s.RoundMW())
			if region == 1 {
				injectionsMW[0] += extraMW
			}
			for _, err := range []error{check.Islands(b, &s.Equivalent, injectionsMW, check.SummedMW, 1), check.Border(b, &s.Equivalent, slices.Clone(s.RoundMW()), nil, 0, 1, told)} {
				if err != nil {
					complaints = append(complaints, err.Error())
				}
			}
		}
		if all := strings.Join(complaints, "; "); !strings.Contains(all, c.want) || c.want == "" && all != "" {
			t.Errorf("want a complaint about %q, got %q", c.want, all)
		}
	}
}

func TestAWitnessDoubtsAFalseSumOfAnIsland(t *testing.T) {
	iv := newTestPool().solve(t, exactFit())
	in, honest := iv.inputs[len(iv.inputs)-1], iv.updates[len(iv.updates)-1]
	for i, lie := range []func(u *model.Update){
		func(u *model.Update) { u.Slices[0].Islands[0].SurplusMW, u.Slices[1].Islands[0].SurplusMW = 1, 1 },
		func(u *model.Update) { u.Slices[0].Islands[0].SurplusMW++ },
		func(u *model.Update) {
			u.Slices[0].Islands[0].Supply, u.Slices[1].Islands[0].Supply = model.Idle, model.Idle
		},
		func(u *model.Update) {
			u.Slices[1].Islands[1], u.Slices[2].Islands[0] = model.IslandTie{}, model.IslandTie{}
		},
	} {
		u := resend(t, honest)
		lie(u)
		if v := NewSolver(hard).Check(in, u); v != check.Doubtful {
			t.Errorf("lie %d %v", i, v)
		}
		if m, _ := NewSolver(hard).market(in); check.IslandsSummed(m, u) {
			t.Errorf("the trees of lie %d pass", i)
		}
	}
}

// The cheap generators are full, so a leader that wants $300 must find the island's relaxation elsewhere.
func TestARegionDoesNotConvergeOnWattsThatNoUnitDelivers(t *testing.T) {
	p := biddingPool(t)
	iv := p.warmed(t, exactFit())
	in, slice := iv.inputs[len(iv.inputs)-1][0], resend(t, &iv.updates[len(iv.updates)-1].Slices[0])
	slice.Prices[0], slice.TakenMW[0] = 100, in.Report.Bids.Offers[0].HighMW
	slice.Closing = false // so that the residuals are the step's own, and not those of a claim that was withdrawn
	round := iv.round
	for beyondMW, converges := range map[float64]bool{0: true, 5e-7: false} {
		s := resend(t, slice)
		s.TakenMW[0] += beyondMW
		round++
		answer, err := p.regions[1].Step(round, in.Round, s)
		if err != nil {
			t.Fatal(err)
		}
		if x := answer.Residuals; x.Converged() != converges {
			t.Errorf("with %g MW taken beyond an offer, its residuals are %+v", beyondMW, x)
		}
	}
}

func TestAWitnessChecksACentralSolveAgainstItsOwnTrial(t *testing.T) {
	iv := newTestPool().centrally().solve(t, congested())
	in, u := iv.inputs[len(iv.inputs)-1], iv.updates[len(iv.updates)-1]
	witness := NewSolver(hard)
	tried, err := witness.Trial(grid.Market{Penalties: hard}).Solve(in)
	if err != nil || witness.Check(in, u) != check.Follows {
		t.Fatal("the honest schedule should follow:", err)
	}
	if witness.schedules.last.update != tried {
		t.Error("the witness made the solve again")
	}
}

func TestAnIslandsTreeMustFitItsRegion(t *testing.T) {
	c := honest(t)
	e, injectionsMW, ties := &c.StandIn.Equivalent, c.StandIn.InjectionsMW, c.Result.Boundary.Islands
	_, err := check.Trees(ties, e, injectionsMW[1:], check.SummedMW, 1)
	wantReason(t, 0, err, "not for its buses and ties")
	_, err = check.Trees(ties[1:], e, injectionsMW, check.SummedMW, 1)
	wantReason(t, 1, err, "not for its buses and ties")
	for i := range ties {
		if ties[i].Depth > 0 {
			ties[i].SurplusMW++
		}
	}
	wantReason(t, 2, c.Consistent(&c.outline), "do not add up")
}

func TestOnlyAnIslandsRootIsAllowedTheRoundingOfAllItsBuses(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, ring())
	for region, bus := range map[int]int{1: 1, 2: 0} { // the root is region 1's first
		b, s := resend(t, iv.boundaries[region]), p.standIns[region]
		b.Prices[bus] += 1e-5
		err := check.Border(b, &s.Equivalent, slices.Clone(s.RoundMW()), nil, 0, 1, iv.boundaries)
		wantReason(t, region, err, fmt.Sprintf("the price at bus %d does not follow", b.Buses[bus]))
	}
}

func TestAnIslandIsSummedOverClosedTiesAndOnlyInARoundThatMayBeTheLast(t *testing.T) {
	data := ring()
	data[0].Ties[0].InService = false
	iv := newTestPool().solve(t, data)
	in, u := iv.inputs[len(iv.inputs)-1], resend(t, iv.updates[len(iv.updates)-1])
	m, err := NewSolver(hard).market(in)
	if err != nil || !check.IslandsSummed(m, u) {
		t.Fatal("the honest trees fail:", err)
	}
	if u.Slices[0].Islands[0] = (model.IslandTie{RootRegion: 1, RootBus: 1}); check.IslandsSummed(m, u) {
		t.Error("an open tie has a place in the tree, so its regions would not sign")
	}
	if u.Slices[0].ErrorMW = 1; !check.IslandsSummed(m, u) {
		t.Error("a round that admits to an imbalance needs trees")
	}
}
