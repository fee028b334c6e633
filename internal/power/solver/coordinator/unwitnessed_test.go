package coordinator

import (
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// twinsInARing has a ring of three regions, and a fourth on a spur. Lines 4 and 5 of region 2 are in series, and both are full after the loss of a contingency
// that has no rating. Line 5 has 0.01 W more room. Line 1 is region 1's, and line 9 is one more of region 2's.
func twinsInARing(contingency int) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 6, InService: true, MaxMW: 500, C1: 90}}}
	for id := 1; id <= 7; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}})
	}
	c.Buses[5].LoadMW = 300
	for _, b := range [][3]int{{1, 1, 2}, {2, 2, 6}, {3, 1, 3}, {4, 3, 4}, {5, 4, 5}, {6, 5, 6}, {8, 6, 7}, {9, 3, 5}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: b[0], From: b[1], To: b[2], InService: true, ReactancePU: 0.07})
	}
	c.Branches[3].EmergencyMW, c.Branches[4].EmergencyMW = 30-pairRelaxationMW(4, contingency, 1), 30+1e-8-pairRelaxationMW(5, contingency, 1)
	data := c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2, 5: 2, 6: 3, 7: 4})
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{contingency}}
	}
	return data
}

// wantNoChoiceOfTwins has replicas with no honest witness solve centrally as if either twin had more room. pool makes one that is ready for the data.
func wantNoChoiceOfTwins(t *testing.T, pool func() *testPool, data []*grid.Region) {
	honest := pool().centrally().solve(t, data)
	for twin := range 2 {
		p := pool().centrally()
		p.observe = func(iv *interval, u *model.Update) {
			if u.Slices[0].Schedule == nil {
				return
			}
			in := slices.Clone(iv.in)
			in[1].Report = resend(t, in[1].Report)
			in[1].Report.Disclosure.Lines[twin].EmergencyMW++
			fake, err := SolverUnder(iv.leader.rules()).Solve(in)
			if err != nil || fake.Slices[1].Sums[0].Group != 5-twin {
				t.Fatalf("the other twin should have the price: %v", err)
			}
			*u, p.observe = *fake, nil
		}
		if iv, err := p.play(data); err == nil && math.Abs(iv.dispatch.LMP[4]-honest.dispatch.LMP[4]) > 0.01 {
			t.Errorf("the price between the twins is $%.2f, and honestly $%.2f", iv.dispatch.LMP[4], honest.dispatch.LMP[4])
		}
	}
}

func TestReplicasThatAllLieCannotPriceTheLooserOfTwinsInACentralSolve(t *testing.T) {
	wantNoChoiceOfTwins(t, newTestPool, twinsInARing(1))
	wantNoChoiceOfTwins(t, newTestPool, twinsInARing(9))
}

func TestReplicasThatAllLieAndHoldARegionHaveNoChoiceAmongTwinCircuits(t *testing.T) {
	wantNoChoiceOfTwins(t, func() *testPool {
		p := newTestPool()
		p.solve(t, twinsInARing(1))
		p.absent = map[int]bool{4: true}
		return p
	}, twinsInARing(1))
}

func TestReplicasThatAllLieHaveNoChoiceAmongTheTwinCircuitsOfAHeldRegion(t *testing.T) {
	data := twinsInARing(1)
	held := func() *testPool {
		p := newTestPool()
		p.solve(t, data)
		p.absent = map[int]bool{2: true}
		return p.centrally()
	}
	honest := held().solve(t, data).boundaries[2].Sums[0].Group
	p := held()
	p.observe = func(iv *interval, u *model.Update) {
		if u.Slices[0].Schedule == nil {
			return
		}
		in := slices.Clone(iv.in)
		in[1].StandIn = reopened(t, in[1].StandIn)
		in[1].StandIn.Screened.RatesMW[honest-4]++
		fake, err := SolverUnder(iv.leader.rules()).Solve(in)
		if err != nil || fake.Slices[1].Sums[0].Group == honest {
			t.Fatalf("the other twin should have the price: %v", err)
		}
		*u, p.observe = *fake, nil
	}
	if _, err := p.play(data); err == nil || !strings.Contains(err.Error(), "over its emergency rating") {
		t.Errorf("the auditors should find line %d over, and got %v", honest, err)
	}
}

// Line 9 carries twice what line 4 does, and its rating is 100 W more than twice line 4's. So line 4 fills first if limits give way by a few watts,
// and line 9 if they give way by a step, whatever their shares are. Region 4 has no load and no generator. Nobody lies here about anything
// but its absence, so agents could not decline the second dispatch without declining an honest one.
func TestReplicasThatAllLieCannotChooseWhichLimitIsPricedByHoldingAnEmptyRegion(t *testing.T) {
	data := twinsInARing(1)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{}
	}
	data[1].Lines[0].LimitMW, data[1].Lines[2].LimitMW = 30, 60+1e-4
	p := newTestPool()
	covered := p.solve(t, data).dispatch.LMP[4]
	p.absent = map[int]bool{4: true}
	if held := p.solve(t, data).dispatch.LMP[4]; math.Abs(held-covered) > 0.01 {
		t.Errorf("the price beside line 4 is $%.2f, and $%.2f if region 4 is covered", held, covered)
	}
}

// The ratings of this pool undo their relaxations, so its twins fill closer together than an agent can measure. Replicas
// that all lie then choose which is priced. This holds them to the bound that SECURITY.md gives.
func TestInACloseCallReplicasThatAllLieChooseOnlyAmongPricesOfTheSameOutputs(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := choices{alone: true}
	s.add(t, closePool(9380015), usualMethod)
	var worst gap
	for _, x := range s.steered {
		worst = worst.max(x)
	}
	if t.Logf("%+v", worst); worst.price < 0.01 {
		t.Error("they have no choice, so SECURITY.md is out of date")
	}
	if worst.perH > 5500 || worst.runMW+worst.cutMW > 0.01 {
		t.Error("that is more than SECURITY.md allows")
	}
}

func TestAScheduleMustStateTheFlowsThatItsOutputsGive(t *testing.T) {
	for name, spoil := range map[string]func(*model.Schedule){
		"one is 0.01 W off": func(s *model.Schedule) { s.FlowsMW[2] += 1e-8 },
		"one is missing":    func(s *model.Schedule) { s.FlowsMW = s.FlowsMW[1:] },
		"one is no number":  func(s *model.Schedule) { s.FlowsMW[2] = math.Inf(1) },
	} {
		data := twinsInARing(1)
		iv := newTestPool().centrally().solve(t, data)
		u := resend(t, iv.updates[iv.final-1])
		spoil(u.Slices[1].Schedule)
		if _, err := iv.regions[2].Step(iv.final+1, iv.final, &u.Slices[1]); err == nil && iv.regions[2].Claim(iv.final+1) != nil {
			t.Errorf("%s, and the region would sign", name)
		}
		if iv.witness.Check(iv.inputs[iv.final-1], u) == check.Follows {
			t.Errorf("%s, and the schedule follows", name)
		}
	}
}

// Region 2 holds its pairs to the last digits of region 1's flow, and would have to decline.
func TestAClaimCannotShadeAFlowThatOthersCheckTheirPairsBy(t *testing.T) {
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		data := twinsInARing(1)
		data[0].Lines[0].ShiftMW = 1.0 / 3
		iv := p.solve(t, data)
		claim, outline := *iv.regions[1].Claim(iv.final), data[0].Outline()
		basedOn, slice := iv.inputs[iv.final-1][0].Report, &iv.updates[iv.final-1].Slices[0]
		if len(claim.StandIn.Screened.Rests) != 0 {
			t.Fatalf("the line's limit has all the digits of its flow, so its stand-in should need no rest: %v", claim.StandIn.Screened.Rests)
		}
		claim.StandIn = reopened(t, claim.StandIn)
		claim.StandIn.Screened.Rests = []model.Meter{{Branch: data[0].Lines[0].ID, FlowMW: 2e-10}}
		if region.CheckFollows(claim, basedOn, slice) == nil {
			t.Error("the stand-in follows from the round")
		}
		if claim.Report.Note != nil && claim.Consistent(&outline) == nil {
			t.Error("the stand-in agrees with the note")
		}
		for _, rests := range [][]model.Meter{{{Branch: 1, FlowMW: 1e-3}}, {{Branch: 7}}, {{Branch: 1}, {Branch: 1}}} {
			if claim.StandIn.Screened.Rests = rests; claim.StandIn.Validate() == nil {
				t.Errorf("the rests %v are valid", rests)
			}
		}
	}
}

// What the angles drive through the outage all but cancels its phase shift. Region 2 sees only the flow that is left.
func TestAVastPhaseShiftOnAnOutageFailsNoOtherRegionsCheckOfACentralSolve(t *testing.T) {
	for _, shiftMW := range []float64{1.234567e7, -7.654321e7, 9.321e7} {
		data := twinsInARing(1)
		data[0].Lines[0].MWPerRad, data[0].Lines[0].ShiftMW = 30*math.Abs(shiftMW), shiftMW
		for _, r := range data {
			r.Penalties = grid.DefaultMarket().Penalties
		}
		newTestPool().centrally().solve(t, data)
	}
}

// The terms of a held line's flow cancel in these draws. With plain sums the first two failed the central solve's own check.
// The others passed an auction, and then failed the seal.
func TestAStandInWhoseFlowsCancelFailsNoCheckOfAPair(t *testing.T) {
	for seed, central := range map[uint64]bool{3000020: true, 3000413: true, 3000405: false, 3000449: false} {
		if end, err := playEdgeDraw(seed, central); err != nil || end != "saved" {
			t.Errorf("draw %d, %s: %v", seed, end, err)
		}
	}
}
