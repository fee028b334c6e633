package coordinator

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

func losing(data []*grid.Region, named []grid.NamedContingency) []*grid.Region {
	for _, r := range data {
		r.Contingencies.Named = named
		gridtest.AddLeads(r, r.Contingencies)
	}
	return data
}

func stations() []*grid.Region { return priced(losing(gridtest.Stations(200))) }

func TestRandomMarketsSurviveTheLossOfUnits(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	seeds, apart := longtest.Choose[uint64](30, 300), 0
	for seed := range seeds {
		p := newTestPool()
		if seed%5 == 0 {
			p.centrally()
		}
		for interval, market := range []int{0, 1, 1, 2} { // while a region is absent, nobody switches or rerates
			data := withNamed(secured(gridtest.RandomMarket(seed, market), seed, market, []float64{2000, 30}[seed/2%2]), seed)
			p.absent = map[int]bool{data[int(seed)%len(data)].ID: interval == 2 && len(data) > 1}
			iv, err := p.play(losing(data, gridtest.RandomLosses(data, seed)))
			if err != nil {
				t.Errorf("seed %d, interval %d, round %d: %v", seed, interval, iv.round, err)
				break
			}
			for _, b := range iv.boundaries {
				if slices.ContainsFunc(b.Binding, func(c model.Constraint) bool { return grid.IsLead(c.Branch) }) {
					apart++
				}
			}
		}
	}
	if apart < int(seeds) {
		t.Errorf("a unit had another price than its bus's only %d times", apart)
	}
}

func TestHardLossesOfUnitsAreSurvivedOrProvenImpossible(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](30, 300) {
		data := withNamed(secured(gridtest.Random(seed, 4+int(seed%9), 1+int(seed%4)).Regions(), seed, 0, 0), 1)
		iv, err := newTestPool().play(losing(data, gridtest.RandomLosses(data, seed)))
		if err == nil {
			continue
		}
		witness := SolverUnder(grid.Market{Penalties: data[0].Penalties, Contingencies: data[0].Contingencies})
		if proof, ok := errors.AsType[*model.Infeasible](err); !ok || !witness.CheckInfeasible(iv.in, resend(t, proof)) {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		}
	}
}

// Half of unit 2 would come over the tie if it were lost, so each of its MW is worth only half the relief that unit 3 gives.
func TestAUnitThatMayBeLostIsPaidLessThanItsBusBehindAFullTie(t *testing.T) {
	c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2, LoadMW: 200}}},
		Branches: []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1, EmergencyMW: 100}},
		Gens: []grid.Gen{
			{ID: 1, Bus: 1, InService: true, MaxMW: 300, C1: 10},
			{ID: 2, Bus: 2, InService: true, MaxMW: 80, C1: 20},
			{ID: 3, Bus: 2, InService: true, MaxMW: 300, C1: 50},
		}}
	out := newTestPool().solve(t, priced(losing(c.Split(map[int]int{1: 1, 2: 2}), []grid.NamedContingency{{Gens: []int{2}}}))).published[2]
	wantNear(t, "the dear unit", out.Gens[1].MW, 60, 1e-6)
	wantNear(t, "the bus's price", out.Prices[0].LMP, 50, 1e-5)
	wantNear(t, "the unit's price", *out.OwnPrice(2), 30, 1e-5)
	wantNear(t, "the revenue", out.GenRevenuePerH, 80*30+60*50, 1e-2)
}

func TestAUnitThatMayBeLostCanBeOffAtADeadBus(t *testing.T) {
	c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1, LoadMW: 50}}, {Bus: grid.Bus{ID: 2}}},
		Branches: []grid.CaseBranch{{ID: 1, From: 1, To: 2, ReactancePU: 0.1}},
		Gens:     []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 300, C1: 10}, {ID: 2, Bus: 2, MaxMW: 80}}}
	data := priced(losing(c.Split(map[int]int{1: 1, 2: 1}), []grid.NamedContingency{{Gens: []int{2}}}))
	if out := newTestPool().solve(t, data).published[1]; !out.Borrows(2) || len(out.Dead) != 1 {
		t.Errorf("the dead buses are %v", out.Dead)
	}
}

func wantAbout(t *testing.T, want string, err error) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("want an error about %q, got %v", want, err)
	}
}

// inFleet changes a docket's, and gives it the root and the paths of what it then shows.
func inFleet(change func(*contingency.Fleet)) func(*contingency.Docket, *model.Boundary) {
	return func(d *contingency.Docket, _ *model.Boundary) {
		change(d.Fleet)
		leaves := make([]merkle.Hash, len(d.Busy))
		for _, a := range d.Fleet.Shown {
			leaves[a.Index] = merkle.Leaf(wire.Encode(&a))
		}
		tree := merkle.New(leaves)
		d.Fleet.Root = tree.Root()
		for i, a := range d.Fleet.Shown {
			d.Fleet.Shown[i].Path = tree.Path(a.Index)
		}
	}
}

func TestNoRegionTakesAFalseDocketOfLostUnits(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, stations())
	var standIns []*model.StandIn
	var boundaries []model.Boundary
	for _, r := range iv.data {
		standIns, boundaries = append(standIns, p.standIns[r.ID]), append(boundaries, *iv.boundaries[r.ID])
	}
	_, briefs, err := p.leader.Briefs(0, standIns, nil, boundaries, nil)
	if err != nil {
		t.Fatal(err)
	}
	type D = *contingency.Docket
	type B = *model.Boundary
	audit := func(index int, change func(D, B)) error {
		brief, own := resend(t, briefs[index]), iv.boundaries[index+1]
		change(brief.Docket, own)
		recommit(brief.Docket, index, len(p.leader.Contingencies.Named))
		patch, _ := check.PatchOf(standIns[index], p.leader.Skeleton(), p.leader.Contingencies, false)
		a, err := check.OpenBrief(patch, standIns[index], own, iv.boundaries, false, brief)
		if err != nil {
			return err
		}
		return a.Check(1)
	}
	for _, lie := range []docketLie{ // which only the region that has the island's ground can see
		{"capacities are misstated", func(d D, _ B) { d.Fleet.IslandsMW[0] += 0.001 }},
		{"island's ground", inFleet(func(f *contingency.Fleet) {
			for _, a := range f.Shown {
				dense.AddScaled(a.Coarse, 1, []float64{1, 1})
			}
		})},
	} {
		wantAbout(t, lie.want, errors.Join(audit(0, lie.change), audit(1, lie.change), audit(2, lie.change), audit(3, lie.change)))
	}
	for _, lie := range []docketLie{
		{"", func(D, B) {}},
		{"that matter here", func(d D, _ B) { withhold(d, 1) }},
		{"capacities that pick up", func(d D, _ B) { d.Fleet = nil }},
		{"as the dispatch has them", func(d D, _ B) { d.Fleet.Shown[1].Coarse[0]++ }},
		{"as the dispatch has them", inFleet(func(f *contingency.Fleet) { f.Shown[1].Fine = []float64{0} })},
		{"not that of the pool's network", func(d D, _ B) { d.Fleet.Shown = d.Fleet.Shown[:1] }},
		{"capacities are misstated", func(d D, _ B) { d.Fleet.IslandsMW = nil }},
		{"capacities are misstated", inFleet(func(f *contingency.Fleet) { f.Shown[1].Coarse[1] += 1e-7; clear(f.Shown[1].Fine) })},
		{"capacities are misstated", inFleet(func(f *contingency.Fleet) { f.Shown[1].Coarse[1] = 1e300 })},
		{"own named contingencies are hidden", func(d D, _ B) { d.Starts[0].Rest.Grade-- }},
		{"wrongly guarded", func(d D, _ B) { entryOf(d, 1).Parts[0].Members[0].FlowMW /= 2 }},
		{"what survives", func(d D, _ B) { entryOf(d, 1).Parts[0].Pickups[0].MW = 1e6 }},
		{"not described", func(d D, _ B) { entryOf(d, 1).Parts[0].Pickups = nil }},
		{"what survives", func(d D, _ B) { entryOf(d, 1).Parts[0].Pickups[0].Island = 2 }},
		{"over its emergency rating", func(d D, _ B) { entryOf(d, 1).Parts[0].Members[0].FlowMW += 0.5 }},
	} {
		wantAbout(t, lie.want, audit(0, lie.change))
	}
}

func TestARegionGivesOneAccountOfAUnitThatMayBeLost(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, stations())
	for want, lie := range map[string]func(check.Claim){
		"":                         func(check.Claim) {},
		"capacities":               func(c check.Claim) { c.Report.Note.Capacities[0].MW++ },
		"output that it publishes": func(c check.Claim) { c.StandIn.BusMW[4] -= 1e-5 },
		"does not suit":            func(c check.Claim) { c.StandIn.Wiring, c.StandIn.Screened = nil, nil },
		"give generator 13": func(c check.Claim) {
			c.StandIn.Wiring = resend(t, c.StandIn.Wiring)
			c.StandIn.Wiring.Buses[4]++
		},
		"says that it is off": func(c check.Claim) {
			c.Report.Note.Idle[0] |= 1 << 4
			c.StandIn.Idle = c.Report.Note.Idle
		},
		"own price": func(c check.Claim) {
			c.Result.Outputs.OwnPrices[0].LMP += 0.001
			c.Result.Outputs.GenRevenuePerH += 0.001 * c.Result.Outputs.Gens[2].MW
		},
	} {
		c := *p.regions[3].Claim(iv.final)
		c.Report, c.Result, c.StandIn = resend(t, c.Report), new(*c.Result), new(*c.StandIn)
		c.StandIn.BusMW, c.Result.Outputs = slices.Clone(c.StandIn.BusMW), *resend(t, &c.Result.Outputs)
		lie(c)
		wantAbout(t, want, c.Consistent(new(iv.data[2].Outline())))
		if err := check.Answer(iv.inputs[iv.final-1][2].Report, &iv.updates[iv.final-1].Slices[2], c.Report); want == "capacities" && err == nil {
			t.Error("its capacities may change within an interval")
		}
	}
}

func TestAStandInHasTheCapacitiesThatItsRegionDisclosed(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, stations())
	c := *p.regions[1].Claim(iv.final)
	c.StandIn = new(*c.StandIn)
	c.StandIn.Capacities = nil
	wantAbout(t, "disclosed", region.CheckFollows(c, iv.inputs[iv.final-1][0].Report, &iv.updates[iv.final-1].Slices[0]))
}

func TestMalformedCapacitiesAreRefused(t *testing.T) {
	p := newTestPool()
	p.solve(t, stations())
	for _, list := range []contingency.Capacities{{{MW: 0}}, {{MW: math.NaN()}}, {{MW: 2e9}}, {{Bus: 1, MW: 1}, {Bus: 1, MW: 1}}} {
		frozen := p.standIns[1].Frozen
		frozen.Capacities = list
		if _, err := interior.Open(&frozen); err == nil || (&contingency.Note{Hidden: contingency.Hidden{Capacities: list}}).Validate() == nil {
			t.Errorf("a note or a stand-in may have %+v", list)
		}
	}
}

func TestNothingElseCanBeAtTheEndOfALead(t *testing.T) {
	for _, change := range []func(*grid.Region){
		func(r *grid.Region) { r.Buses[4].LoadMW = 1 },
		func(r *grid.Region) { r.Gens[0].Bus = grid.Lead(11) },
		func(r *grid.Region) { r.Lines[0].To = grid.Lead(11) },
		func(r *grid.Region) { r.Lines[0].From = grid.Lead(11) },
		func(r *grid.Region) { r.Lines[7].InService = false },
		func(r *grid.Region) { r.Lines = r.Lines[:7] },
	} {
		r := stations()[0]
		change(r)
		wantAbout(t, "alone at the end of its lead", r.Validate())
	}
}
