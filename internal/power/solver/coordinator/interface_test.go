package coordinator

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

func TestRandomInterfacesBindAndGiveWay(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	seeds, priced, over := longtest.Choose[uint64](60, 600), 0, 0
	for seed := range seeds {
		p := newTestPool()
		if seed%5 == 0 {
			p.centrally()
		}
		for interval, market := range []int{0, 1, 1, 2} { // while a region is absent, only the limits change
			data := gridtest.RandomMarket(seed, market)
			gridtest.AddRandomInterfaces(data, seed, interval)
			if interval == 2 && len(data) > 1 {
				p.absent = map[int]bool{data[int(seed)%len(data)].ID: true}
			}
			iv, err := p.play(data)
			if err != nil {
				t.Errorf("seed %d, interval %d, round %d: %v", seed, interval, iv.round, err)
				break
			}
			priced, over, p.absent = priced+len(iv.dispatch.InterfaceShadow), over+len(iv.dispatch.InterfaceOverload), nil
		}
	}
	if over == 0 || priced < over+int(seeds)/2 {
		t.Errorf("%d interfaces were priced and %d overloaded, which is too few for this test", priced, over)
	}
}

func TestNewRatingsLeaveTheNetworkAsItWas(t *testing.T) {
	p, data := newTestPool(), congested()
	before := p.solve(t, data)
	network, lines := p.leader.network, p.regions[2].Lines()
	data = congested()
	for _, r := range data {
		for i := range r.Lines {
			r.Lines[i].LimitMW = 0
		}
		for i := range r.Ties {
			r.Ties[i].LimitMW += 700
		}
	}
	after := p.solve(t, data)
	for i := range data {
		if before.in[i].Equivalent != after.in[i].Equivalent {
			t.Errorf("region %d has a new equivalent", data[i].ID)
		}
	}
	if network != p.leader.network || len(lines) != len(p.regions[2].Lines()) {
		t.Error("the leader factored its network again, or a region's lines changed")
	}
}

// limited returns congested's grid with a binding interface over a tie and a line of each of two regions.
func limited(t *testing.T, penalties grid.Penalties, lessMW float64) []*grid.Region {
	data := congested()
	free := newTestPool().solve(t, data).dispatch.Flows(data)
	f, flowMW := grid.Interface{ID: 4}, 0.0
	for _, id := range []int{data[0].Lines[0].ID, data[1].Lines[0].ID, data[0].Ties[0].ID} {
		if flowMW += max(free[id], -free[id]); free[id] < 0 {
			id = -id
		}
		f.Branches = append(f.Branches, id)
	}
	for i, r := range data {
		data[i] = r.WithInterfaces([]grid.Interface{f})
		data[i].Penalties = penalties
	}
	data[1].Interfaces[0].MaxMW = grid.Bound(flowMW - lessMW)
	return data
}

// crossed returns two regions that are joined by one tie, which is an interface. The first region gives that a lower
// limit, and the second an upper one. Left alone, the tie would carry 100 MW from the first to the second.
func crossed(penalties grid.Penalties, minMW, maxMW grid.Bound) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Branches: []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1}}}
	for id, offer := range []float64{20, 50} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id + 1, LoadMW: 100}, Area: id + 1})
		c.Gens = append(c.Gens, grid.Gen{ID: id + 1, Bus: id + 1, InService: true, MaxMW: 300, C1: offer})
	}
	data := c.Split(map[int]int{1: 1, 2: 2})
	for i, r := range data {
		data[i] = r.WithInterfaces([]grid.Interface{{ID: 4, Branches: []int{1}}})
		data[i].Penalties = penalties
	}
	data[0].Interfaces[0].MinMW, data[1].Interfaces[0].MaxMW = minMW, maxMW
	return data
}

func TestALimitThatAnotherRegionsCrossesIsListedAsPassed(t *testing.T) {
	for _, c := range []struct {
		minMW, maxMW   grid.Bound
		flowMW, overMW float64
	}{{80, 30, 30, 50}, {-30, -80, -30, 50}, {20, -60, 0, 60}, {60, -20, 0, 60}, {60, 0, 0, 60}, {grid.MaxMW, -grid.MaxMW, 0, grid.MaxMW}} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			data := crossed(grid.DefaultMarket().Penalties, c.minMW, c.maxMW)
			iv := p.solve(t, data)
			listing := iv.boundaries[1].Listing()
			if err := errors.Join(listing.Validate(), check.Caps(&listing, data[0].Penalties)); err != nil || len(listing.Sums) != 2 {
				t.Fatalf("%+v: the listing is %+v: %v", c, listing, err)
			}
			lower, upper := listing.Sums[0], listing.Sums[1]
			if !dense.Within(0.01, iv.dispatch.Flows(data)[1]-c.flowMW, lower.OverMW-c.overMW, lower.Shadow+upper.Shadow-30) {
				t.Errorf("%+v: the tie carries %g MW, and the listing is %+v", c, iv.dispatch.Flows(data)[1], listing)
			}
		}
	}
}

// One region must run more than its load, and so forces a flow through the tie. In the first case that is 50 MW, which is
// 30 MW under one limit and 20 MW over the other.
func TestAFlowThatIsForcedBetweenLimitsThatCrossIsListedAtItsTrueOverload(t *testing.T) {
	for _, c := range []struct {
		minMW, maxMW   grid.Bound
		flowMW, overMW float64
	}{
		{80, 30, 50, 30}, {80, 30, 70, 40}, {80, 30, 95, 65}, {80, 30, -10, 90}, {-30, -80, -50, 30}, {-30, -80, -95, 65},
		{60, -20, 10, 50}, {20, -60, -30, 50}, {60, 0, 30, 30}, {4e5, 0, 2e5, 2e5},
	} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			data, sender := crossed(grid.Penalties{LinePriceCap: 7000}, c.minMW, c.maxMW), 0
			if c.flowMW < 0 {
				sender = 1
			}
			unit := &data[sender].Gens[0]
			unit.MinMW, unit.MaxMW = 100+math.Abs(c.flowMW), 300+math.Abs(c.flowMW)
			data[1-sender].Buses[0].LoadMW += math.Abs(c.flowMW)
			iv := p.solve(t, data)
			listing := resend(t, iv.boundaries[1]).Listing()
			if err := errors.Join(listing.Validate(), check.Caps(&listing, data[0].Penalties)); err != nil || len(listing.Sums) != 1 {
				t.Fatalf("%+v: the listing is %+v: %v", c, listing, err)
			}
			if flowMW, listedMW := iv.dispatch.Flows(data)[1], listing.Sums[0].OverMW; !dense.Within(0.01, flowMW-c.flowMW, listedMW-c.overMW) {
				t.Errorf("%+v: the tie carries %.0f MW, and an overload of %.0f MW is listed", c, flowMW, listedMW)
			}
		}
	}
}

// What is listed follows from the limits that a sum says were given, so a leader must not be able to misstate those.
func TestALeaderCannotShrinkAnOverloadByMisstatingLimitsThatCross(t *testing.T) {
	penalties := grid.Penalties{LinePriceCap: 7000}
	for _, lie := range []model.Crossing{{}, {LowMW: 51, HighMW: 49}} {
		data := crossed(penalties, 80, 30)
		data[0].Gens[0].MinMW = 150
		iv := newTestPool().solve(t, data)
		u := resend(t, iv.updates[iv.final-1])
		for i := range u.Slices {
			u.Slices[i].Sums[0].Crossing, iv.boundaries[i+1].Sums[0].Crossing = lie, lie
		}
		if NewSolver(penalties).Check(iv.inputs[iv.final-1], u) != check.Contradicts {
			t.Errorf("a witness does not convict a leader that gives the limits as %+v", lie)
		}
		wantReason(t, 0, check.Interfaces(iv.boundaries[1], iv.boundaries), "other branches, limits or cap")
	}
}

func TestHardLimitsThatCrossAreProvenImpossible(t *testing.T) {
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		if _, proof := p.refuse(t, crossed(hard, 80, 30)); !strings.Contains(proof.Cause, "interface 4") {
			t.Error(proof)
		}
	}
}

func TestNoLieAboutAnInterfacePassesItsRegions(t *testing.T) {
	iv := newTestPool().solve(t, limited(t, grid.DefaultMarket().Penalties, 5))
	if iv.dispatch.InterfaceShadow[4] <= 0 {
		t.Fatal("the interface does not bind")
	}
	untie := func(b *model.Boundary) { // as for two regions that share an interface, but no tie
		*b = model.Boundary{Region: 7, RelaxationMW: b.RelaxationMW, LineCap: b.LineCap, Pricing: model.Pricing{Sums: b.Group(model.InterfaceSum, 4)},
			Ratings: model.Ratings{Interfaces: []grid.LimitedInterface{grid.Interface{ID: 4}.Unlimited()}}, InterfaceLinesMW: []float64{0}}
	}
	everywhere := func(change func(*model.Boundary)) func(map[int]*model.Boundary) {
		return func(all map[int]*model.Boundary) {
			for _, b := range all {
				if len(b.Sums) > 0 {
					change(b)
				}
			}
		}
	}
	for i, c := range []struct {
		want  string
		spoil func(map[int]*model.Boundary)
	}{
		{"priced differently", func(all map[int]*model.Boundary) { all[2].Sums[0].OverMW = 1 }},
		{"told different things", func(all map[int]*model.Boundary) { all[2].RelaxationMW /= 2 }},
		{"priced differently", func(all map[int]*model.Boundary) { all[7] = resend(t, all[2]); all[7].RelaxationMW /= 2; untie(all[7]) }},
		{"priced differently", func(all map[int]*model.Boundary) { all[7] = resend(t, all[2]); all[7].LineCap++; untie(all[7]) }},
		{"other branches, limits or cap", everywhere(func(b *model.Boundary) { b.Sums[len(b.Sums)-1].Lister = 9 })},
		{"over its limit", func(all map[int]*model.Boundary) { all[2].InterfaceLinesMW[0] += 1e-3 }},
		{"that far from the limit", func(all map[int]*model.Boundary) { all[2].InterfaceLinesMW[0] -= 1e-3 }},
		{"other branches, limits or cap", func(all map[int]*model.Boundary) { all[2].Ratings.Interfaces[0].MaxMW = grid.NoBound() }},
		{"other branches, limits or cap", everywhere(func(b *model.Boundary) { b.Sums[0].Cap-- })},
		{"other branches, limits or cap", everywhere(func(b *model.Boundary) { b.Sums[0].HighMW++ })},
		{"priced under it", everywhere(func(b *model.Boundary) { b.Sums[0].OverMW = 1 })},
		{"no part in it", everywhere(func(b *model.Boundary) { b.Sums[0].Group++ })},
		{"out of range", everywhere(func(b *model.Boundary) { b.Sums[0].OverMW = -1 })},
		{"out of range", func(all map[int]*model.Boundary) { all[2].Sums[0].OverMW = -1 }},
	} {
		all := maps.Clone(iv.boundaries)
		for id, b := range all {
			all[id] = resend(t, b)
		}
		c.spoil(all)
		wantReason(t, i, check.Interfaces(all[1], all), c.want)
	}
}

func TestARegionCannotMisstateItsPartOfAnInterface(t *testing.T) {
	data := limited(t, hard, 5)
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		iv, fresh := p.close(t, data, 1)
		c := fresh()
		c.Result.Boundary.InterfaceLinesMW[0] += 1e-3
		if region.CheckFollows(c.Claim, c.basedOn, c.slice) == nil || c.Consistent(&c.outline) == nil || check.Result(data[1], c.Result, iv.boundaries) == nil ||
			check.StandIn(c.StandIn, &c.Result.Boundary, iv.boundaries) == nil {
			t.Error("a false flow passes")
		}
		c = fresh()
		c.StandIn.LineLimits = slices.DeleteFunc(c.StandIn.LineLimits, func(g model.Limit) bool { return g.Branch == data[1].Lines[0].ID })
		wantReason(t, 0, c.StandIn.Validate(), "monitored, or limited by its stand-in")
	}
}

func TestALeaderThatIgnoresOrMismetersAnInterfaceIsProvenWrong(t *testing.T) {
	iv := newTestPool().solve(t, limited(t, hard, 5))
	in, honest := iv.inputs[iv.final-1], iv.updates[iv.final-1]
	blind := slices.Clone(in)
	blind[1].Report = resend(t, in[1].Report)
	blind[1].Report.Ratings.Interfaces[0].MaxMW = grid.NoBound()
	ignoring, err := NewSolver(hard).Solve(blind)
	mismetered := resend(t, honest)
	mismetered.Slices[1].Meters[0].FlowMW += 1e-3
	if err := errors.Join(err, holds(NewSolver(hard).Check(in, ignoring) == check.Contradicts), holds(NewSolver(hard).Check(in, mismetered) == check.Contradicts)); err != nil {
		t.Error(err)
	}
}

func TestAHardInterfaceBeyondReachIsProvenAndItsRegionNamed(t *testing.T) {
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		p.solve(t, limited(t, hard, 5))
		_, proof := p.refuse(t, limited(t, hard, 1000))
		if !strings.Contains(proof.Cause, "interface 4") || !slices.Equal(proof.Regions, []int{2}) {
			t.Error(proof)
		}
	}
}

// The simplex method of gridtest says which of these have a dispatch.
func TestRandomHardInterfacesAreKeptOrProvenImpossible(t *testing.T) {
	t.Parallel()
	seeds, refused := longtest.Choose[uint64](60, 600), uint64(0)
	for seed := range seeds {
		p, data := newTestPool(), gridtest.Random(seed, 4+int(seed%20), 1+int(seed%4)).Regions()
		if seed%3 == 0 {
			p.centrally()
		}
		p.solve(t, data)
		data = gridtest.Random(seed, 4+int(seed%20), 1+int(seed%4)).Regions()
		gridtest.AddRandomInterfaces(data, seed, 0)
		iv, err := p.play(data)
		if err == nil {
			continue
		}
		refused++
		if proof, ok := errors.AsType[*model.Infeasible](err); !ok || !NewSolver(hard).CheckInfeasible(iv.in, resend(t, proof)) || gridtest.Feasible(data) {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		}
	}
	if refused < seeds/10 || refused > seeds*9/10 {
		t.Errorf("%d of %d were refused, which is too lopsided for this test", refused, seeds)
	}
}

func TestMalformedRatingsAreRejected(t *testing.T) {
	in := newTestPool().solve(t, limited(t, hard, 5)).in[1]
	unlimited := func(id int) grid.LimitedInterface { return grid.Interface{ID: id}.Unlimited() }
	eachFails(t, in.Report, func(r *model.Report) error { return region.ValidateReport(r, in.Equivalent) },
		func(r *model.Report) { r.Ratings.Ties = append(r.Ratings.Ties, model.Rating{}) },
		func(r *model.Report) { r.Ratings.Ties[0].LimitMW = -1 },
		func(r *model.Report) { r.Ratings.Ties[0].EmergencyMW = 2 * grid.MaxMW },
		func(r *model.Report) { r.Ratings.Interfaces = counted(grid.MaxInterfaces+1, unlimited) },
		func(r *model.Report) { r.Ratings.Interfaces = append(r.Ratings.Interfaces, unlimited(1)) },
		func(r *model.Report) { r.Ratings.Interfaces[0].MinMW = r.Ratings.Interfaces[0].MaxMW + 1 },
	)
	outside := grid.Tie{Branch: grid.Branch{ID: grid.MaxID, InService: true}}
	open := grid.Tie{Branch: grid.Branch{ID: grid.MaxID}}
	unrated, rated := model.Ratings{Ties: []model.Rating{{}}}, model.Ratings{Ties: []model.Rating{{LimitMW: 1}}}
	if unrated.Validate([]grid.Tie{outside}) != nil || unrated.Validate([]grid.Tie{open}) == nil || rated.Validate([]grid.Tie{outside}) == nil {
		t.Error("a tie that stands for an outside network must be closed, and have no rating")
	}
}

func TestMalformedSumsAreRejected(t *testing.T) {
	iv := newTestPool().solve(t, limited(t, hard, 5))
	pair := model.PricedSum{Sum: model.Sum{Kind: model.PairSum, Group: 4, Case: 3, Parts: []model.Part{{Region: 1, Branch: 4, Weight: 1}}, HighMW: 10, Cap: 0}, Shadow: 1}
	honest := &model.Pricing{Sums: []model.PricedSum{pricedRating(1, 2, 0, 1, 0), pair}, Meters: []model.Meter{{Branch: 2, FlowMW: 10}, {Branch: 4, FlowMW: 10}}}
	eachFails(t, honest, (*model.Pricing).ValidateRanges,
		func(p *model.Pricing) { slices.Reverse(p.Meters) },
		func(p *model.Pricing) { p.Meters[0].FlowMW = 2 * model.MaxBaseMW },
		func(p *model.Pricing) { p.Sums[0].Case, p.Sums[0].Parts[0].Weight = 2, 2 },
		func(p *model.Pricing) { p.Sums[0].Parts[0].Branch++ },
		func(p *model.Pricing) { p.Sums[0].Parts[0].Weight = -1 },
		func(p *model.Pricing) { p.Sums[1].Kind = model.InterfaceSum + 1 },
		func(p *model.Pricing) { p.Sums[1].HighMW = 2 * model.MaxMWPerRad },
		func(p *model.Pricing) { p.Sums[1].Cap = -1 },
		func(p *model.Pricing) { p.Sums[1].Crossing.LowMW = 1 },
		func(p *model.Pricing) { p.Sums[1].Kind, p.Sums[1].Crossing.HighMW = model.InterfaceSum, 1 },
		func(p *model.Pricing) {
			p.Sums[1].Kind, p.Sums[1].Crossing.LowMW = model.InterfaceSum, 2*model.MaxMWPerRad
		},
		func(p *model.Pricing) { p.Sums[1].Shadow = 0 },
		func(p *model.Pricing) { p.Sums[1].Shadow = 2 * model.MaxMultiplier },
		func(p *model.Pricing) { p.Sums[0].OverMW = 2 * model.MaxUnitMW },
		func(p *model.Pricing) { p.Sums[1].OverMW = 2e11 },
		func(p *model.Pricing) { p.Sums[1].Parts[0].Weight = 2 * model.MaxMWPerRad },
	)
	eachFails(t, iv.boundaries[2], (*model.Boundary).Validate,
		func(b *model.Boundary) { b.Sums = append(b.Sums, pair) }, // its line has the number of an interface here
	)
	tied := resend(t, newTestPool().solve(t, ring()).boundaries[2])
	priceBranch(tied, 11, 1)
	eachFails(t, tied, (*model.Boundary).Validate, func(b *model.Boundary) { b.Sums[0].Parts[0].Region = 3 })
	tied.Sums[0].Kind, tied.Sums[0].Case = model.PairSum, 3
	eachFails(t, tied, (*model.Boundary).Validate, func(b *model.Boundary) { b.Sums[0].Parts[0].Region = 4 })
	if _, err := model.CheckGroup([]model.PricedSum{{Shadow: 1, OverMW: 1}, {Shadow: 1, OverMW: 2}}, 2); err == nil {
		t.Error("one group had two overloads")
	}
	in, u := iv.inputs[iv.final-1], resend(t, iv.updates[iv.final-1])
	u.Slices[1].Meters = append(u.Slices[1].Meters, model.Meter{Branch: 99})
	if NewSolver(hard).Check(in, u) != check.Contradicts {
		t.Error("an update metered a branch that is in no sum")
	}
}

// A region is shown only those who share its own interfaces, so it cannot judge their others.
func TestARegionChecksOnlyItsOwnInterfaces(t *testing.T) {
	iv := newTestPool().solve(t, limited(t, hard, 5))
	far := resend(t, iv.boundaries[2])
	far.Ratings.Interfaces = append(far.Ratings.Interfaces, grid.LimitedInterface{Interface: grid.Interface{ID: 9}, MinMW: 5, MaxMW: 6})
	far.InterfaceLinesMW, far.InterfaceBackMW = append(far.InterfaceLinesMW, 0), append(far.InterfaceBackMW, 0)
	if err := check.Interfaces(iv.boundaries[1], map[int]*model.Boundary{2: far}); err != nil {
		t.Error(err)
	}
}

// Power passes from region 1 to region 3 through region 2, which has no offers. Each tie is an interface, and region 2 asks for more
// on both than the other ends allow. If both flows were held to just the same value, any price would do for region 2.
func TestLeaderHasNoChoiceBetweenTwoInterfacesWhoseLimitsCross(t *testing.T) {
	c := grid.Case{BaseMVA: 100}
	for id := 1; id <= 3; id++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: 300 * float64(id/3)}, Area: id})
	}
	c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 3, InService: true, MaxMW: 500, C1: 50}}
	c.Branches = []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1}, {ID: 2, From: 2, To: 3, InService: true, ReactancePU: 0.1}}
	data := c.Split(map[int]int{1: 1, 2: 2, 3: 3})
	for i, r := range data {
		data[i] = r.WithInterfaces([]grid.Interface{{ID: 1, Branches: []int{1}}, {ID: 2, Branches: []int{2}}})
		data[i].Penalties = grid.Penalties{LinePriceCap: 7000}
	}
	data[0].Interfaces[0].MaxMW, data[2].Interfaces[0].MaxMW = 100, 100
	data[1].Interfaces[0].MinMW, data[1].Interfaces[1].MinMW = 150, 150
	iv := newTestPool().solve(t, data)
	in, honest := iv.inputs[iv.final-1], iv.updates[iv.final-1].Slices[1].Prices[0]
	// The leader starts the auction from shadow prices that give region 2 the price that it wants.
	for _, wanted := range []float64{-3000, 3000} {
		m, err := iv.leader.market(in)
		if err != nil || m.Factorise() != nil {
			t.Fatal(err)
		}
		start := maps.Clone(iv.leader.last)
		for id, net := range map[int]float64{1: wanted - 20, 2: 50 - wanted} {
			for _, side := range []int{1, -1} {
				start[market.KeyOfSum(&model.Sum{Kind: model.InterfaceSum, Group: id, Case: side})] = (7000 + float64(side)*net) / 2
			}
		}
		u := clearing.Update(m, clearing.Solve(m, start, iv.leader.factors))
		if price := u.Slices[1].Prices[0]; !dense.Within(0.01, price-honest) && iv.witness.Check(in, u) == check.Follows {
			t.Errorf("a witness passes a price of $%.2f in region 2, for an honest $%.2f", price, honest)
		}
	}
}
