package coordinator

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The tests in this file have no honest witness. Each lie is too small for the published figures to show it.

func TestARegionRefusesAScheduleThatPricesALineWhichIsNotQuiteFull(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, pocket())
	u := pricedPocket(resend(t, iv.updates[iv.final-1]))
	if report, err := p.regions[1].Step(iv.round+1, iv.final, &u.Slices[0]); err == nil && report.Converged() {
		t.Errorf("its prices are %v", p.regions[1].Claim(iv.round+1).Result.Outputs.Prices)
	}
}

// doctored is the schedule for other data than the regions disclosed.
func doctored(t *testing.T, data []*grid.Region, doctor func([]*grid.Region)) *model.Update {
	doctor(data)
	_, u := scheduled(t, data)
	return u
}

// A witness runs the agents' own checks on a schedule, and says which one fails.
func TestAScheduleIsHeldToItsLastDigits(t *testing.T) {
	const tinyMW = 5e-8
	line := func() []*grid.Region { return inSeries(1) }
	tie := func() []*grid.Region { return inSeries(-1) }
	equal := func() []*grid.Region { return twinOffers(0) }
	// Each of these lies is told in the schedule for the true data.
	altered := func(data func() []*grid.Region, lie func(u *model.Update)) *model.Update {
		_, u := scheduled(t, data())
		lie(u)
		return u
	}
	// The rating that a schedule states must be the true one.
	rated := func(u *model.Update, ratingMW float64) *model.Update {
		for _, s := range u.Slices {
			for i := range s.Sums {
				s.Sums[i].HighMW = ratingMW
			}
		}
		return u
	}
	for want, c := range map[string]struct {
		data func() []*grid.Region
		u    *model.Update
	}{
		"is outside its limits":        {pocket, doctored(t, pocket(), func(d []*grid.Region) { d[0].Gens[0].MaxMW += tinyMW })},
		"exactly as its price asks":    {pocket, doctored(t, pocket(), func(d []*grid.Region) { d[0].Gens[0].MaxMW -= tinyMW })},
		"does not run exactly":         {equal, doctored(t, equal(), func(d []*grid.Region) { d[0].Gens[0].C1 += 1e-7 })},
		"that were scheduled":          {line, doctored(t, line(), func(d []*grid.Region) { d[1].Buses[0].ShuntMW += tinyMW })},
		"branch 2 is 5e-08 MW over":    {tie, rated(doctored(t, tie(), func(d []*grid.Region) { d[1].Ties[0].LimitMW -= tinyMW }), tie()[0].Ties[0].LimitMW)},
		"branch 1 is 5e-08 MW over":    {line, rated(doctored(t, line(), func(d []*grid.Region) { d[0].Lines[0].LimitMW -= tinyMW }), line()[0].Lines[0].LimitMW)},
		"from an exact balance":        {pocket, altered(pocket, func(u *model.Update) { u.Slices[1].Angles[0] += 1e-10 })},
		"are not measured from bus":    {pocket, altered(pocket, func(u *model.Update) { u.Slices[0].Angles[0] += 1e-20 })},
		"does not follow exactly from": {dear, altered(dear, func(u *model.Update) { u.Slices[1].Prices[0] += 2e-8 })},
	} {
		in, _ := scheduled(t, c.data())
		if flaw := examine.Disprove(in, hard, c.u); flaw == nil || !strings.Contains(flaw.What, want) {
			t.Errorf("want %q, got %v", want, flaw)
		}
	}
}

// dear is pocket at the prices of a shortage, with every generator of region 2 at a limit.
func dear() []*grid.Region {
	data := pocket()
	data[0].Gens[0].C1, data[0].Gens[0].MaxMW, data[0].Lines[0].LimitMW, data[1].Gens[0].MaxMW = 5000, 500, 0, 100
	return data
}

// Region 1 is absent, so only its auditors can see that its line is not quite full.
func TestAuditorsHoldAStandInToItsLastDigits(t *testing.T) {
	e := model.Equivalent{Region: 1, Buses: []int{1}}
	boundMW := 100 + model.BranchRelaxationMW(7, 0)
	s := &model.StandIn{Frozen: model.Frozen{Equivalent: e, InjectionsMW: []float64{0}}, LineLimits: []model.Limit{{Branch: 7, LowMW: -100 - boundMW, HighMW: 100 - boundMW}}}
	b := &model.Boundary{Region: 1, Buses: e.Buses, Angles: []float64{0}, Prices: []float64{0}}
	if err := check.ExactStandIn(s, b, hard, 1, nil); err != nil {
		t.Fatal(err)
	}
	s.LineLimits[0].HighMW -= 1e-7
	if check.ExactStandIn(s, b, hard, 1, nil) == nil {
		t.Error("a line may be a tenth of a watt over")
	}
}

// A witness allows a pool with huge figures more for rounding than its other regions do. It must
// not countersign a round whose seal one of those would have to decline.
func TestAWitnessPassesNoDriftThatAnAgentWouldDecline(t *testing.T) {
	data := inSeries(-1)
	iv := biddingPool(t).solve(t, data)
	in := slices.Clone(iv.inputs[iv.final-1])
	in[1].Report = resend(t, in[1].Report)
	in[1].Report.BaseMW[0] -= 1e7
	in[1].Report.Bids.Offers = append(in[1].Report.Bids.Offers, model.Bid{HighMW: 1e7, Price: -1000, Rise: 1e-6, ShiftFactors: []float64{1}})
	for byMW, want := range map[float64]check.Verdict{0: check.Follows, 1e-8: check.Doubtful} {
		u := bent(t, in, 2, byMW)
		if got := NewSolver(hard).Check(in, u); got != want {
			t.Errorf("a tie that is %g MW over %v", byMW, got)
		}
		if m, _ := NewSolver(hard).market(in); check.Issuable(m, u, check.IssuedExcess) != (want == check.Follows) {
			t.Errorf("with a tie that is %g MW over, an honest leader and its witness differ", byMW)
		}
	}
}
