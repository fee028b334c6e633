package coordinator

import (
	"errors"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
)

// reservingStations have each region keep 10 MW on its first unit. Nobody needs the second product.
func reservingStations() []*grid.Region {
	data := stations()
	for _, r := range data {
		r.ReserveRules.Products = []grid.Product{{Direction: grid.Up}, {Direction: grid.Up}, {Direction: grid.Down}}
		r.Reserves = []grid.ReserveOffer{{Gen: r.Gens[0].ID, Product: 1, MW: 20, Price: 1}}
		r.Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 10}}
	}
	return data
}

// ownClaim is a copy that a test may alter.
func ownClaim(t *testing.T, c check.Claim) check.Claim {
	c.Report, c.Result, c.StandIn = resend(t, c.Report), new(*c.Result), new(*c.StandIn)
	c.Result.Outputs = *resend(t, &c.Result.Outputs)
	return c
}

func addAward(c check.Claim, a model.Award) {
	c.Result.Outputs.Awards = append(c.Result.Outputs.Awards, a)
	c.StandIn.Awards = c.Result.Outputs.Awards
}

func TestARegionPublishesTheAwardsThatACentralSolveGaveIt(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, reservingStations())
	c := ownClaim(t, *p.regions[3].Claim(iv.final))
	basedOn, slice := iv.inputs[iv.final-1][2].Report, &iv.updates[iv.final-1].Slices[2]
	wantAbout(t, "", region.CheckFollows(c, basedOn, slice))
	unobliged := ownClaim(t, c)
	unobliged.Result.Outputs.Obligations = nil
	wantAbout(t, "not the schedule", region.CheckFollows(unobliged, basedOn, slice))
	addAward(c, model.Award{Gen: 13, Product: 3, MW: 1})
	wantAbout(t, "not the schedule", region.CheckFollows(c, basedOn, slice))
}

func TestCapacitiesCannotContradictOutputsAwardsOrTheEnrolment(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, reservingStations())
	stating := func(change func(contingency.Capacities) contingency.Capacities) func(check.Claim) {
		return func(c check.Claim) {
			c.Report.Note.Capacities = change(c.Report.Note.Capacities)
			c.StandIn.Capacities = c.Report.Note.Capacities
		}
	}
	type C = contingency.Capacities
	for _, c := range []struct {
		want string
		lie  func(check.Claim)
	}{
		{"", func(c check.Claim) { addAward(c, model.Award{Gen: 13, Product: 3, MW: 100}) }},
		{"than its capacity", func(c check.Claim) { addAward(c, model.Award{Gen: 13, Product: 2, MW: 331}) }},
		{"does not have", func(c check.Claim) { addAward(c, model.Award{Gen: 13, Product: 4, MW: 1}) }},
		{"than its capacity", stating(func(C) C { return nil })},
		{"than its capacity", stating(func(list C) C { list[len(list)-1].MW = 1; return list })},
		{"enrolled units", stating(func(list C) C { return append(list, contingency.Capacity{Bus: 9, MW: 1}) })},
		{"enrolled units", stating(func(list C) C { return slices.Insert(list, 1, contingency.Capacity{Bus: 1, MW: 1e6}) })},
		{"enrolled units", stating(func(list C) C { list[0].MW = 2 * grid.MaxMW; return list })},
		{"idle bus", func(c check.Claim) {
			c.Report.Note.Idle[0] |= 1 << 3
			c.StandIn.Idle = c.Report.Note.Idle
		}},
	} {
		claim := ownClaim(t, *p.regions[3].Claim(iv.final))
		c.lie(claim)
		wantAbout(t, c.want, claim.Consistent(new(iv.data[2].Outline())))
	}
}

// auditFleet has every region audit a docket whose fleet's angles have been changed alike for all.
func auditFleet(t *testing.T, data []*grid.Region, change func(*contingency.FleetAngles)) (errs error) {
	p := newTestPool()
	iv := p.solve(t, data)
	var standIns []*model.StandIn
	var boundaries []model.Boundary
	for _, r := range iv.data {
		standIns, boundaries = append(standIns, p.standIns[r.ID]), append(boundaries, *iv.boundaries[r.ID])
	}
	_, briefs, err := p.leader.Briefs(0, standIns, nil, boundaries, nil)
	if err != nil {
		t.Fatal(err)
	}
	for i, s := range standIns {
		brief := resend(t, briefs[i])
		inFleet(func(f *contingency.Fleet) {
			for k := range f.Shown {
				change(&f.Shown[k])
			}
		})(brief.Docket, nil)
		patch, _ := check.PatchOf(s, p.leader.Skeleton(), p.leader.Contingencies, false)
		a, err := check.OpenBrief(patch, s, &boundaries[i], iv.boundaries, false, brief)
		if err == nil {
			err = a.Check(1)
		}
		errs = errors.Join(errs, err)
	}
	return errs
}

// Region 1 picks up half of a lost unit over its only tie. Each lie takes from that flow.
func TestNoSizeOfTheFleetsAnglesHidesAFalsePickup(t *testing.T) {
	const lift, wholeFlow = 1 << 40, 300 / 1e5 // radians
	for _, c := range []struct {
		want     string
		middlePU float64
		lie      func(sparse.Wide) sparse.Wide
	}{
		{"", 1e7, func(a sparse.Wide) sparse.Wide { return a }},
		{"capacities are misstated", 1e7, func(a sparse.Wide) sparse.Wide { return a.Minus(sparse.Wide{Coarse: wholeFlow / 1000}) }},
		{"as the dispatch has them", 0.01, func(a sparse.Wide) sparse.Wide {
			return sparse.Wide{Coarse: lift, Fine: a.Coarse - wholeFlow - lift}
		}},
	} {
		chain := grid.Case{BaseMVA: 100, Gens: []grid.Gen{
			{ID: 1, Bus: 1, InService: true, MaxMW: 300, C1: 10},
			{ID: 2, Bus: 2, InService: true, MaxMW: 80, C1: 20},
			{ID: 3, Bus: 4, InService: true, MaxMW: 300, C1: 50},
		}}
		for i, mw := range []float64{0, 200, 0, 0} {
			chain.Buses = append(chain.Buses, grid.CaseBus{Bus: grid.Bus{ID: i + 1, LoadMW: mw}})
		}
		for i, pu := range []float64{0.001, c.middlePU, 0.001} {
			chain.Branches = append(chain.Branches, grid.CaseBranch{ID: i + 1, From: i + 1, To: i + 2, InService: true, ReactancePU: pu})
		}
		data := priced(losing(chain.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 4}), []grid.NamedContingency{{Gens: []int{2}}}))
		wantAbout(t, c.want, auditFleet(t, data, func(a *contingency.FleetAngles) {
			if angles := (sparse.Vector{Coarse: a.Coarse, Fine: a.Fine}); a.Index == 0 {
				angles.Set(0, c.lie(angles.At(0)))
			}
		}))
	}
}

// The round shares 40 MW between two equal offers. Replicas that all lie then shift 5 MW in the take-back, and tell
// each region of a room that it does not have, whose price moves by a great deal.
func TestARoomsPriceCannotHideAChoiceAmongEqualOffers(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{50, 50}, gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 30}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	for _, r := range data {
		r.ReserveRules.Products = []grid.Product{{Direction: grid.Up}}
		r.Reserves = []grid.ReserveOffer{{Gen: r.ID, Product: 1, MW: 50, Price: 300}}
		r.Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 20}}
	}
	sealsWith := func(shiftMW float64) bool {
		shifting := takingBack(func(m *market.Problem, _, d *market.Point) {
			for i, in := range m.In {
				for k, bid := range in.Bids().Offers {
					if bid.Price > 200 {
						m.Taken(d.TakenMW, i)[k] += shiftMW * float64(1-2*i)
					}
				}
			}
		})
		withRooms := func(g *game, try func(*model.Update) bool) {
			shifting.updates(g, func(u *model.Update) bool {
				for i := range u.Slices {
					u.Slices[i].Sums = append(u.Slices[i].Sums, model.PricedSum{Sum: model.Sum{Kind: model.RoomSum, Group: 99}, Shadow: 1,
						Back: &model.SumBack{Shadow: 1e6, PartsMW: []float64{0}}})
				}
				return try(u)
			})
		}
		g, err := newTable(true).play(data, nil, ploy{takesBack: true, updates: withRooms}, NewSolver(hard), NewSolver(hard))
		return err == nil && math.Abs(g.results[1].Outputs.Awards[0].MW-20-shiftMW) < 1e-3
	}
	if !sealsWith(0) || sealsWith(5) {
		t.Error("the regions must seal the true shares, and no others")
	}
}
