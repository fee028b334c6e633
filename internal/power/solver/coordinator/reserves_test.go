package coordinator

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

var spinning, lowering, ample = grid.Requirement{Product: 1}, grid.Requirement{Product: 2}, grid.Requirement{Zone: 1, Product: 1}

// reserving has cheap generator 1 give up output for 40 of the 60 MW that must spin, at $2 and the $20 that it forgoes.
// Generator 2 gives all the 20 MW that it offers. Room to go down is 10 MW short, which is on the second step.
// The zone's requirement has MW to spare. Tie 2 is full, so there is a take-back.
func reserving(change func(data []*grid.Region, rules *grid.ReserveRules)) []*grid.Region {
	data := sketch{regions: []int{1, 2, 3}, loadsMW: []float64{0, 200, 50},
		gens:     []grid.Gen{{Bus: 1, C1: 10}, {Bus: 2, C1: 30}, {Bus: 3, C1: 50}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 20)}}.split()
	data[0].Gens[0].MaxMW = 100
	data[0].Reserves = []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 70, Price: 2}, {Gen: 1, Product: 2, MW: 5}}
	data[1].Reserves = []grid.ReserveOffer{{Gen: 2, Product: 1, MW: 20, Price: 3}}
	data[0].Obligations = []grid.Obligation{{Requirement: spinning, MW: 10}, {Requirement: lowering, MW: 15}, {Requirement: ample, MW: 1}}
	data[2].Obligations = []grid.Obligation{{Requirement: spinning, MW: 50}}
	rules := grid.ReserveRules{Zones: [][]int{{1}}, Products: []grid.Product{{Direction: grid.Up},
		{Direction: grid.Down, Shortfall: []grid.ShortfallStep{{Share: 0.2, Price: 30}, {Share: 1, Price: 90}}}}}
	if change != nil {
		change(data, &rules)
	}
	for i, r := range data {
		data[i] = r.Under(grid.Market{Penalties: r.Penalties, ReserveRules: rules}, nil)
	}
	return data
}

// reservingPool leaves the independent check to internal/offline/solve.
func reservingPool() *testPool {
	p := newTestPool()
	p.unjudged = true
	return p
}

func TestReservesArePricedAtWhatTheyDisplaceAndAreHeld(t *testing.T) {
	for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
		for _, absent := range []int{0, 2} {
			p.absent = map[int]bool{absent: true}
			iv := p.solve(t, reserving(nil))
			cleared, out := iv.boundaries[1].Requirements(), iv.results[1].Outputs
			wantNear(t, "the output", out.Gens[0].MW, 60, 1e-9)
			wantNear(t, "the award", out.Awards[0].MW, 40, 1e-9)
			wantNear(t, "its price", cleared.Find(spinning).Shadow, 2+out.Prices[0].LMP-10, 1e-3)
			wantNear(t, "what is held", cleared.Find(spinning).HeldMW, 10*float64(absent), 0)
			wantNear(t, "the shortfall", cleared.Find(lowering).ShortMW, 10, 0)
			wantNear(t, "its price", cleared.Find(lowering).Shadow, 90, 0)
		}
	}
}

func TestAHardRequirementThatCannotBeMetIsRefusedWithProof(t *testing.T) {
	for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
		iv, proof := p.refuse(t, reserving(func(data []*grid.Region, _ *grid.ReserveRules) { data[2].Obligations[0].MW = 85 }))
		if !strings.Contains(proof.Error(), "the requirement for product 1 in zone 0") {
			t.Errorf("the reason is %v", proof)
		}
		m, err := NewSolver(iv.data[0].Penalties).market(iv.in)
		if err != nil {
			t.Fatal(err)
		}
		if m.Disclosed() {
			m = probe(m, proof.Weights)
		}
		s := m.In[0].Report.Support
		genuine := s.Requirements[0]
		for _, echo := range []model.Constraint{genuine, {Branch: genuine.Branch + 1, Shadow: genuine.Shadow}, {Branch: genuine.Branch, Shadow: genuine.Shadow / 2}} {
			s.Requirements[0] = echo
			if stands := check.Farkas(m, proof.Weights, 10*check.EchoError).Proves(proof); stands != (echo == genuine) {
				t.Errorf("on a support for %v, where the weights give %v, the proof stands: %v", echo, genuine, stands)
			}
		}
	}
}

func TestEachFalseFigureOfAClaimsReservesIsCaught(t *testing.T) {
	_, fresh := reservingPool().close(t, reserving(nil), 0)
	type B = *model.Boundary
	award := func(c *closed, list model.Awards) { c.Result.Outputs.Awards, c.StandIn.Awards = list, list }
	oblige := func(c *closed, q grid.Requirement) {
		list := append(c.Result.Outputs.Obligations, grid.Obligation{Requirement: q, MW: 1})
		c.Result.Outputs.Obligations, c.Result.Boundary.Ratings.Obligations, c.StandIn.Ratings.Obligations, c.Report.Ratings.Obligations = list, list, list, list
	}
	step := func(b B, n int) *model.PricedSum {
		return &b.Sums[n+slices.IndexFunc(b.Sums, func(s model.PricedSum) bool { return s.Kind == model.RequirementSum })]
	}
	for i, lie := range []struct {
		want string
		tell func(*closed, B)
	}{
		{"", func(*closed, B) {}},
		{"other awards", func(c *closed, _ B) { c.StandIn.Awards[0].MW++ }},
		{"other obligations", func(c *closed, _ B) { c.Result.Outputs.Obligations[0].MW++ }},
		{"does not have", func(c *closed, _ B) { award(c, append(c.StandIn.Awards, model.Award{Gen: 1, Product: 3, MW: 1})) }},
		{"does not have", func(c *closed, _ B) { oblige(c, grid.Requirement{Zone: 2, Product: 1}) }},
		{"was not counted", func(c *closed, _ B) { oblige(c, grid.Requirement{Zone: 1, Product: 2}) }},
		{"not those that were counted", func(c *closed, _ B) { award(c, c.StandIn.Awards[1:]) }},
		{"not those that were counted", func(_ *closed, b B) { b.Tallies[0].Own.RequiredMW++ }},
		{"not those that were counted", func(_ *closed, b B) { b.Tallies[0].Own.HeldMW++ }},
		{"has no requirement", func(_ *closed, b B) { b.Tallies[2].Whole.RequiredMW = 0 }},
		{"has no requirement", func(_ *closed, b B) {
			b.Tallies = append(b.Tallies, model.Tally{Requirement: grid.Requirement{Zone: 2, Product: 1}, Whole: model.Cover{RequiredMW: 1, MW: 2}})
		}},
		{"to spare though it has a price", func(_ *closed, b B) { b.Tallies[0].Whole.MW += 1e-6 }},
		{"MW short", func(_ *closed, b B) { b.Tallies[2].Whole.MW, b.Tallies[2].Whole.BackMW = 0.9, 0.2 }},
		{"by the take-back", func(_ *closed, b B) { b.Tallies[0].Whole.BackMW += 1e-6 }},
		{"by the take-back", func(_ *closed, b B) { b.Tallies[2].Whole.BackMW = -40 }},
		{"does not follow", func(_ *closed, b B) { b.Tallies[1].Whole.RequiredMW = 1 }},
		{"the requirement for product 2", func(_ *closed, b B) { s := step(b, 1); s.Shadow, s.Back.Shadow = s.Shadow-1, 1 }},
		{"the requirement for product 2", func(_ *closed, b B) { step(b, 1).Back.Shadow = -1 }},
	} {
		c := fresh()
		lie.tell(c, &c.Result.Boundary)
		wantVerdict(t, i, c.ConsistentWithin(&c.outline, 1), lie.want)
	}
}

func TestTheReservesOfAHeldRegionAreChecked(t *testing.T) {
	p, data := reservingPool(), reserving(nil)
	p.solve(t, data)
	p.absent = map[int]bool{2: true}
	type B = *model.Boundary
	eachFails(t, p.solve(t, data).boundaries[2], func(b B) error { return check.HeldReserves(p.standIns[2], b, data[0].ReserveRules, 1) },
		func(b B) { b.Tallies[0].Own.HeldMW-- },
		func(b B) { b.Tallies[0].Whole.MW-- },
	)
}

func TestReservesMustAddUpAlongTheTree(t *testing.T) {
	iv := reservingPool().solve(t, reserving(nil))
	type all = map[int]*model.Boundary
	for i, lie := range []struct {
		want string
		tell func(all)
	}{
		{"", func(all) {}},
		{"different things", func(b all) { b[3].Tallies[0].Whole.HeldMW++ }},
		{"different things", func(b all) { b[3].Sums = nil }},
		{"different things", func(b all) { b[3].Tallies[2].Product++ }},
		{"do not add up", func(b all) { b[2].Tallies[0].Own.MW++ }},
		{"do not add up", func(b all) {
			for _, own := range b {
				own.Tallies[0].Whole.MW++
			}
		}},
	} {
		told := all{}
		for region, b := range iv.boundaries {
			told[region] = resend(t, b)
		}
		lie.tell(told)
		wantVerdict(t, i, check.AllTallies(told), lie.want)
	}
	eachFails(t, iv.boundaries[1], (*model.Boundary).ValidateBorder, func(b *model.Boundary) { b.Tallies[0].Own.MW = nan })
	in, u := iv.inputs[iv.final-1], iv.updates[iv.final-1]
	eachFails(t, &u.Slices[0], func(s *model.Slice) error {
		return s.Validate(in[0].Equivalent, len(in[0].Report.Monitored), in[0].Report.Bids.Count())
	}, func(s *model.Slice) { s.Tallies[0].Own.MW = nan })
	lie := resend(t, u)
	if lie.Slices[1].Tallies[0].Below.MW++; examine.Disprove(in, iv.data[0].Penalties, lie) == nil {
		t.Error("a false tally is no proof")
	}
}

func TestReservesMustAddUpInACentralSolve(t *testing.T) {
	iv := reservingPool().centrally().solve(t, reserving(nil))
	lie := resend(t, iv.updates[iv.final-1])
	lie.Slices[1].Tallies[0].Below.MW++
	if flaw := examine.Disprove(iv.inputs[iv.final-1], iv.data[0].Penalties, lie); flaw == nil || !strings.Contains(flaw.What, "do not add up") {
		t.Errorf("the flaw of a false tally is %v", flaw)
	}
}

func TestAReaderChecksThePublishedReserves(t *testing.T) {
	iv := reservingPool().solve(t, reserving(nil))
	rules := iv.data[0].ReserveRules
	type R = *model.Requirements
	covers := check.Covers{}
	for _, res := range iv.results {
		covers.Add(&res.Outputs, rules, false)
	}
	eachFails(t, new(iv.boundaries[1].Requirements()), func(r R) error { return covers.Check(*r, rules) },
		func(r R) { *r = (*r)[1:] },
		func(r R) { (*r)[2].RequiredMW++ },
		func(r R) { (*r)[2].MW++ },
		func(r R) { (*r)[2].HeldMW++ },
		func(r R) { (*r)[2].Shadow++ },
		func(r R) { (*r)[1].Shadow-- },
		func(r R) { (*r)[1].ShortMW-- },
	)
}

func TestARegionPublishesOnlyReservesThatAreItsBestResponse(t *testing.T) {
	iv := reservingPool().solve(t, reserving(nil))
	for i, c := range []struct {
		want   string
		change func(*grid.Region)
	}{
		{"", func(*grid.Region) {}},
		{"outside its limits", func(r *grid.Region) { r.Reserves[0].MW = 39 }},
		{"no room", func(r *grid.Region) { r.Gens[0].MaxMW, r.Capabilities[0].MaxMW = 99, 99 }},
		{"best response", func(r *grid.Region) { r.Gens[0].MaxMW, r.Capabilities[0].MaxMW = 101, 101 }},
		{"best response", func(r *grid.Region) { r.Reserves[1].MW++ }},
		{"best response", func(r *grid.Region) { r.Gens[0].C1, r.Gens[0].C0 = 10.01, -0.6 }}, // which costs the same
		{"best response", func(r *grid.Region) { r.Gens[0].C1, r.Gens[0].C0 = 9.99, 0.6 }},
	} {
		data := iv.data[0].Clone()
		c.change(data)
		_, _, err := check.Inside(iv.regions[1].Network, data, iv.results[1], 1)
		wantVerdict(t, i, err, c.want)
	}
}

func TestARegionTurnsDownReservesThatAreNotExact(t *testing.T) {
	iv := reservingPool().centrally().solve(t, reserving(nil))
	r, genuine := iv.regions[1], &iv.updates[iv.final-1].Slices[0]
	sum := func(s *check.Setting, kind model.SumKind) *model.PricedSum {
		return &s.Slice.Sums[slices.IndexFunc(s.Slice.Sums, func(s model.PricedSum) bool { return s.Kind == kind })]
	}
	award := len(r.Units)
	for i, c := range []struct {
		want  string
		spoil func(*check.Setting)
	}{
		{"", func(*check.Setting) {}},
		{"not its best response", func(s *check.Setting) { sum(s, model.RequirementSum).Shadow += 1e-5 }},
		{"no room", func(s *check.Setting) { s.OutputMW[award] += 1e-6 }},
		{"not those that were counted", func(s *check.Setting) { s.Slice.Tallies[0].Own.MW += 1e-6 }},
		{"not those that were counted", func(s *check.Setting) { s.Slice.Tallies[0].Own.BackMW += 1e-6 }},
		{"after the take-back", func(s *check.Setting) { s.BackMW[award] += 1e-6 }},
		{"after the take-back", func(s *check.Setting) { sum(s, model.RequirementSum).Back.Shadow += 0.01 }},
		{"not full throughout", func(s *check.Setting) { s.BackMW[award] -= 1e-6 }},
		{"does not move", func(s *check.Setting) { sum(s, model.RoomSum).Back.Shadow += 0.01 }},
	} {
		slice := resend(t, genuine)
		s := check.Setting{Slice: slice, OutputMW: slice.Schedule.OutputMW, BackMW: slice.BackMW, Prices: slice.Prices, InjectionsMW: slice.Schedule.InjectionsMW, Magnified: []float64{1}}
		c.spoil(&s)
		wantVerdict(t, i, cmp.Or(check.ExactInside(r.Network, r.Bidders, r.IdleMW, s, 1), check.TakeBackInside(r.Network, r.Bidders, s, iv.boundaries[1], nil, 1)), c.want)
	}
}

// With rising offers, the take-back moves both an award and the price at its bus.
func TestATakeBackMovesReservesByTheirOwnPricesAndNotTheirBuses(t *testing.T) {
	iv := reservingPool().centrally().solve(t, reserving(func(data []*grid.Region, _ *grid.ReserveRules) {
		data[0].Gens[0].C2, data[1].Gens[0].C2 = 0.2, 0.01
		data[1].Reserves[0].MW = 100
	}))
	r, slice := iv.regions[1], &iv.updates[iv.final-1].Slices[0]
	if award := len(r.Units); len(slice.BackMW) == 0 || slice.BackMW[award] == 0 {
		t.Fatalf("the take-back %v does not move the award", slice.BackMW)
	}
	s := check.Setting{Slice: slice, OutputMW: slice.Schedule.OutputMW, BackMW: slice.BackMW, Prices: slice.Prices}
	if err := check.TakeBackInside(r.Network, r.Bidders, s, iv.boundaries[1], nil, 1); err != nil {
		t.Error(err)
	}
}

func TestAFixedOutputDoesNotExcuseItsReservesFromTheirPrice(t *testing.T) {
	iv := reservingPool().centrally().solve(t, reserving(nil))
	r, genuine := iv.regions[1], &iv.updates[iv.final-1].Slices[0]
	units := slices.Clone(r.Bidders)
	units[0].MinMW, units[0].MaxMW = genuine.Schedule.OutputMW[0], genuine.Schedule.OutputMW[0]
	slice := resend(t, genuine)
	s := check.Setting{Slice: slice, OutputMW: slice.Schedule.OutputMW, Prices: slice.Prices, InjectionsMW: slice.Schedule.InjectionsMW, Magnified: []float64{1}}
	wantVerdict(t, 0, check.ExactInside(r.Network, units, r.IdleMW, s, 1), "")
	slice.Sums[slices.IndexFunc(slice.Sums, func(s model.PricedSum) bool { return s.Kind == model.RequirementSum })].Shadow = 1 // the offer is $2
	wantVerdict(t, 1, check.ExactInside(r.Network, units, r.IdleMW, s, 1), "not its best response")
}

// The first rounds can leave an island's price at the ceiling. A plant that offers below $0 then earns more than that for its room.
func TestARoomMayBeDearerThanAnIslandAtTheCeiling(t *testing.T) {
	p := reservingPool()
	p.method.Bids = true
	dearer := false
	p.observe = func(_ *interval, u *model.Update) {
		for _, room := range u.Slices[0].OfKind(model.RoomSum) {
			dearer = dearer || room.Shadow > u.Slices[0].Prices[0] && u.Slices[0].Prices[0] >= model.ProbePrice
		}
	}
	withLoad := func(mw float64) []*grid.Region {
		return reserving(func(data []*grid.Region, _ *grid.ReserveRules) {
			data[0].Gens[0].C1, data[1].Buses[0].LoadMW = -10, mw
			for _, r := range data {
				r.Penalties = hard
			}
		})
	}
	p.solve(t, withLoad(200))
	iv, _ := p.refuse(t, withLoad(1e4))
	if iv.disclosed() || !dearer {
		t.Errorf("disclosed is %v, and a room's being dearer is %v", iv.disclosed(), dearer)
	}
}
