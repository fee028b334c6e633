package coordinator

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/clearing"
	"tieline.dev/tieline/internal/power/sparse"
)

// bypass is a ring in which region 2's line may carry 100 MW after the loss of tie 4, and is otherwise unrated.
func bypass() []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 4, InService: true, MaxMW: 500, C1: 90}}}
	for id := 1; id <= 4; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: id, To: id%4 + 1, InService: true, ReactancePU: 0.1})
	}
	c.Buses[3].LoadMW, c.Branches[1].EmergencyMW = 300, 100
	data := c.Split(map[int]int{1: 1, 2: 2, 3: 2, 4: 3})
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4}}
	}
	return data
}

// Witnesses do not screen the answers for a pair that the market had. So the leader hides one until the regions
// converge, and then says that the market had it. Region 2 would decline that dispatch, and be left out for it.
func TestALeaderCannotSayThatTheMarketHadAPairWhoseLineIsNotMonitored(t *testing.T) {
	p, data := newTestPool(), bypass()
	rules := grid.Market{Contingencies: data[0].Contingencies}
	leader, witness := SolverUnder(rules), SolverUnder(rules)
	iv := &interval{testPool: p, data: data, in: make([]model.Input, len(data)), basedOn: map[int]uint64{}, progress: NewProgress([]int{1, 2, 3})}
	for i := range data {
		if err := iv.open(i); err != nil {
			t.Fatal(err)
		}
	}
	for round := uint64(1); round < model.BidStep; round++ {
		forgetful := slices.Clone(iv.in)
		for i := range forgetful {
			forgetful[i].Answered = nil
		}
		var pairs []contingency.Pair
		if !slices.ContainsFunc(iv.in, func(in model.Input) bool { return !in.Report.Converged() || !in.Report.Closing }) {
			pairs, _ = leader.Pairs(iv.in, contingency.Name{Line: 2, Outage: 4})
		}
		u, err := leader.SolveWith(forgetful, pairs)
		if err != nil || witness.Check(iv.in, u) != check.Follows {
			t.Fatalf("round %d should follow: %v", round, err)
		}
		if len(pairs) > 0 {
			if u.Pairs[0].Metered = true; witness.Check(iv.in, u) != check.Follows {
				return
			}
		}
		for i := range iv.in {
			in := &iv.in[i]
			p.regions[in.Region].Survey(leader.Skeleton())
			in.Report, _ = p.regions[in.Region].Step(round, in.Round, &u.Slices[i])
			in.Round, in.Answered = round, u
		}
		if len(pairs) > 0 {
			t.Fatalf("the lie follows, and the witness's screening of the answers says: %v", witness.CheckSecure(iv.in))
		}
	}
	t.Fatal("the regions never converged")
}

// pocket has a generator of 100 MW at $20 behind a line of 100 MW, in a pool whose price is $90.
func pocket() []*grid.Region {
	c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3, LoadMW: 300}}}}
	c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 20}, {ID: 2, Bus: 3, InService: true, MaxMW: 500, C1: 90}}
	c.Branches = []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1, LimitMW: 100}, {ID: 2, From: 2, To: 3, InService: true, ReactancePU: 0.1}}
	return c.Split(map[int]int{1: 1, 2: 1, 3: 2})
}

// scheduled plays an interval centrally, and returns the inputs of its schedule, and that schedule.
func scheduled(t *testing.T, data []*grid.Region) ([]model.Input, *model.Update) {
	iv := newTestPool().centrally().solve(t, data)
	return iv.inputs[iv.final-1], resend(t, iv.updates[iv.final-1])
}

// pricedPocket is the schedule of that pool with a shadow price of $70 on the line, which takes $7,000/h from the generator.
func pricedPocket(u *model.Update) *model.Update {
	s := &u.Slices[0]
	s.Schedule.Binding, s.Meters = []model.Constraint{{Branch: 1, Shadow: 70}}, []model.Meter{{Branch: 1, FlowMW: 100}}
	s.Sums = []model.PricedSum{{Sum: model.Sum{Kind: model.RatingSum, Group: 1, Case: 1, Parts: []model.Part{{Region: 1, Branch: 1, Weight: 1}}, HighMW: 100, Cap: 0}, Shadow: 70, Lister: 1}}
	return u
}

func TestALeaderCannotChooseAPriceInsideARegionInACentralSolve(t *testing.T) {
	in, u := scheduled(t, pocket())
	if NewSolver(hard).Check(in, pricedPocket(u)) == check.Follows {
		t.Error("a schedule that prices a line which is not quite full follows")
	}
}

// An island with no load and no generator would be in balance at any price, but for its relaxation.
func TestALeaderCannotChooseThePriceOfAnEmptyIslandInACentralSolve(t *testing.T) {
	c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2, LoadMW: 50}}, {Bus: grid.Bus{ID: 3}}, {Bus: grid.Bus{ID: 4}}}}
	c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 20}}
	c.Branches = []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1}, {ID: 2, From: 3, To: 4, InService: true, ReactancePU: 0.1}}
	in, u := scheduled(t, c.Split(map[int]int{1: 1, 2: 2, 3: 1, 4: 2}))
	if verdict := NewSolver(hard).Check(in, u); verdict != check.Follows {
		t.Fatalf("the honest schedule: %v", verdict)
	}
	for i := range u.Slices {
		u.Slices[i].Prices[1]++
	}
	if NewSolver(hard).Check(in, u) == check.Follows {
		t.Error("a schedule follows with the empty island's price raised by a dollar")
	}
}

// By waiting, a leader can leave a witness as little time as it likes.
func TestAWitnessThatIsShortOfTimeDoesNotTakeAScheduleOnTrust(t *testing.T) {
	in, honest := scheduled(t, twinOffers(0))
	_, rigged := scheduled(t, twinOffers(1e-5))
	witness := NewSolver(hard)
	if witness.TimeLeft = time.Nanosecond; witness.Check(in, rigged) == check.Follows {
		t.Errorf("a schedule follows that gives the first generator %.0f MW of its 40", rigged.Slices[0].Schedule.OutputMW[0])
	}
	if witness.Check(in, honest) == check.Follows {
		t.Error("a schedule follows that the witness had no time to solve for itself")
	}
}

// twinOffers has 120 MW of load, and three generators at $35 that could each make it all. The first asks so much more.
func twinOffers(shade float64) []*grid.Region {
	data := exactFit()
	for _, r := range data {
		r.Buses[0].LoadMW, r.Gens[0].MaxMW = 40, 150
	}
	data[0].Gens[0].C1 += shade
	return data
}

// The absent region holds the root, so only its auditors can see that the island has used its relaxation.
func TestAuditorsCheckTheBalanceOfAnIslandAtAnAbsentRegion(t *testing.T) {
	p := newTestPool()
	p.solve(t, pocket())
	p.absent = map[int]bool{1: true}
	told := p.solve(t, pocket()).boundaries
	for _, b := range told {
		b.Islands[0].SurplusMW += model.IslandRelaxationMW(b.RelaxationMW)
	}
	if err := check.StandIn(p.standIns[1], told[1], told); err == nil || !strings.Contains(err.Error(), "not the relaxation that its price calls for") {
		t.Errorf("the auditors say: %v", err)
	}
}

// After a long chain of absences, an absent region's spur can fit its island's relaxation exactly, and have any price.
// The last digits of that must not excuse a step in the prices that pass through the rest of the region.
func TestAPriceOnASpurOpensNoGapInTheRestOfARegion(t *testing.T) {
	e := &model.Equivalent{Buses: []int{1, 2, 3}, Links: []sparse.Edge{{From: 0, To: 1, Weight: 1000}}}
	b := &model.Boundary{Buses: e.Buses, Angles: make([]float64, 3), Prices: []float64{20, 120, model.MaxPrice}}
	if tally := check.TallyInside(b, e, make([]float64, 3), nil); dense.Within(tally.StrainAllowed(1), tally.Pull.Coarse[1]) {
		t.Error("the ends of a line that has no shadow price may be $100 apart")
	}
}

// The replicas lower the share by the island's relaxation, so that no unit is marginal, and the price runs away.
// They tell each region its own true bound, or the one that they solved with.
func TestAgentsRejectACurtailmentThatLeavesThePriceOpen(t *testing.T) {
	for _, trueSums := range []bool{false, true} {
		p := biddingPool(t)
		iv := fallingLoad(t, p, 100)
		truth := iv.inputs[iv.final-1]
		in := slices.Clone(truth)
		in[1].Report = resend(t, in[1].Report)
		in[1].Report.Exports[0].LeastMW -= model.IslandRelaxationMW(iv.boundaries[1].RelaxationMW) + 5e-7
		s := NewSolver(penalties)
		m, _ := s.market(in)
		u, err := s.clear(m)
		if err != nil || u.Slices[1].Prices[0] > -1e4 {
			t.Fatal("the price should run away:", err)
		}
		if trueSums {
			m.In = truth
		}
		for i := range u.Slices { // an honest leader would not close at such a price
			u.Slices[i].Closing = true
		}
		clearing.SumIslands(m, u, nil)
		held, _ := p.standIns[1].Boundary(&u.Slices[0])
		told := map[int]*model.Boundary{1: held}
		for i, x := range in[1:] {
			r := p.regions[x.Region]
			u.Slices[1+i].ErrorMW = 0
			_, _ = r.Step(iv.round+1, iv.final-1, &u.Slices[1+i])
			if result, _, converged := r.Result(iv.round + 1); converged {
				told[x.Region] = &result.Boundary
			}
		}
		if len(told) == 3 && check.StandIn(p.standIns[1], held, told) == nil {
			t.Errorf("all would seal a price of $%.0f", told[2].Prices[0])
		}
	}
}

// Nobody lies here.
func TestTheLossOfABreakerIsAnOutageLikeAnyOther(t *testing.T) {
	data := bypass()
	data[0].Ties[1].MWPerRad, data[2].Ties[1].MWPerRad = grid.BreakerMWPerRad, grid.BreakerMWPerRad
	iv, _ := newTestPool().play(data)
	if mw := iv.dispatch.MW[1]; math.Abs(mw-100) > 0.01 {
		t.Errorf("a line of 100 MW carries %.0f MW after the loss of the breaker, and the count is %+v", mw, iv.boundaries[3].Contingencies)
	}
}
