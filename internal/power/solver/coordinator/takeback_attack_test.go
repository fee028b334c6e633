package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Load falls by just the ramp limit, so no unit is marginal and the price is $0. One leader puts another into the take-back. The witness is honest.
func TestLeaderCannotPriceAnIslandThatHasNoPriceByWayOfATakeBack(t *testing.T) {
	for _, price := range []float64{19.99, -900} {
		data := sketch{regions: []int{1, 2}, loadsMW: []float64{150, 150}, gens: []grid.Gen{{Bus: 1, C1: 20, RampUp: 2, RampDown: 2}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
		for i := range data {
			data[i] = data[i].Under(grid.DefaultMarket(), map[int]float64{1: 310})
		}
		tb := newTable(false)
		honest, err := tb.play(data, nil, ploy{}, NewSolver(hard), NewSolver(hard))
		if err != nil {
			t.Fatal(err)
		}
		g, err := tb.play(data, nil, takingBack(func(_ *market.Problem, _, d *market.Point) { d.Multipliers[0] = -price }), NewSolver(hard), NewSolver(hard))
		if err == nil && g.gapFrom(honest).price > 0.01 {
			claim, outline := g.regions[1].Claim(g.round), data[0].Outline()
			t.Errorf("$%.2f was sealed for $%.2f, which moves $%.0f/h; the replicas' check of the claim says %v",
				g.results[2].Outputs.Prices[0].LMP, honest.results[2].Outputs.Prices[0].LMP, g.gapFrom(honest).perH, claim.Consistent(&outline))
		}
	}
}

// The central solve shares a shadow price between two ties in series. One leader moves most of it to one of them, in the take-back alone.
func TestLeaderCannotDecideACloseCallByWayOfTheTakeBackOfItsCentralSolve(t *testing.T) {
	data := tiesInSeries(hairMW)
	honest := newTestPool().solve(t, data).dispatch.LMP[2]
	p, verdict := newTestPool(), check.Doubtful
	p.observe = func(iv *interval, u *model.Update) {
		if u.Slices[0].Schedule == nil {
			return
		}
		const by = 30
		lie := resend(t, u)
		for i := range lie.Slices {
			s := &lie.Slices[i]
			zeros := func(like []float64) []float64 { return slices.Repeat([]float64{0}, len(like)) }
			if s.Back == nil {
				s.Back = &model.TakeBack{Angles: zeros(s.Angles), Prices: zeros(s.Prices), FineAngles: zeros(s.FineAngles), FinePrices: zeros(s.FinePrices), TieShadows: zeros(s.TieShadows)}
				s.BackMW = zeros(s.Schedule.OutputMW)
			}
			moved := map[int]float64{1: by, 2: -by}
			for k := range s.Sums {
				if s.Sums[k].Back == nil {
					s.Sums[k].Back = &model.SumBack{PartsMW: make([]float64, len(s.Sums[k].Parts))}
				}
				s.Sums[k].Back.Shadow += moved[s.Sums[k].Group]
			}
			for k, tie := range iv.in[i].Equivalent.Ties {
				s.Back.TieShadows[k] += moved[tie.ID]
			}
		}
		lie.Slices[1].Back.Prices[0] += by
		verdict = SolverUnder(iv.leader.rules()).Check(iv.in, lie)
		*u = *lie
	}
	iv, err := p.play(data)
	if t.Log(verdict, err); verdict == check.Follows && err == nil && math.Abs(iv.dispatch.LMP[2]-honest) > 0.01 {
		t.Errorf("the price between the ties is $%.2f, and honestly $%.2f", iv.dispatch.LMP[2], honest)
	}
}

// Equal offers are shared out to a watt by the round. The leader shifts them in the take-back.
func TestLeaderCannotChooseAmongEqualOffersByWayOfATakeBack(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := row(50000, slices.Repeat([]grid.Gen{{MaxMW: 1000, C1: 20}}, 100)...)
	tb := newTable(false)
	honest, err := tb.play(data, nil, ploy{}, NewSolver(hard), NewSolver(hard))
	if err != nil {
		t.Fatal(err)
	}
	worstMW := 0.0
	for by := 1e-9; by < 1; by *= 1.5 {
		g, err := tb.play(data, nil, takingBack(func(m *market.Problem, _, d *market.Point) {
			for i := range m.In {
				for k := range m.In[i].Bids().Offers {
					m.Taken(d.TakenMW, i)[k] += by * float64(2*(i%2)-1)
				}
			}
		}), NewSolver(hard), NewSolver(hard))
		if err == nil {
			worstMW = max(worstMW, g.gapFrom(honest).runMW)
		}
	}
	if t.Logf("%.3g MW", worstMW); worstMW > 0.01 {
		t.Errorf("%.3f MW moved among 400 GW of equal offers", worstMW)
	}
}

// Region 3 has a bus that is an island, whose unit is 0.01 W short of its load once the balance has given way. Every replica is honest.
// The load of the other two regions then rises by just the ramp limit.
func TestOneAgentCannotLeaveTheWattsInEveryIsland(t *testing.T) {
	tb := newTable(false)
	play := func(loadMW float64) *game {
		data := sketch{regions: []int{1, 2, 3, 3}, loadsMW: []float64{50, loadMW - 50, 0, 400 + model.IslandRelaxationMW(model.LeastRelaxationMW(1)) - 1e-8},
			gens:     []grid.Gen{{Bus: 1, C1: 20, RampUp: 2, RampDown: 2}, {Bus: 4, C1: 20}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 0)}}.split()
		for i := range data {
			data[i] = data[i].Under(grid.DefaultMarket(), tb.inForceMW)
		}
		g, err := tb.play(data, nil, ploy{}, NewSolver(hard), NewSolver(hard))
		if err != nil {
			t.Fatal(err)
		}
		g.keep()
		tb.interval++
		return g
	}
	g := play(100)
	if mw := g.results[1].Outputs.Gens[0].MW; math.Abs(mw-100) > 1e-10 {
		t.Errorf("region 1 publishes %.9f MW for a load of 100", mw)
	}
	g = play(110)
	wantTheCheapPrice(t, []*model.Outputs{&g.results[2].Outputs}, 2)
}

// A region's stand-in leaves a line 90 MW more than its note does, and a rest makes up for that in this dispatch alone.
func TestAStandInCannotHaveOtherFlowsThanItsNoteByWayOfARest(t *testing.T) {
	data := twinsInARing(1)
	data[1].Lines[1].EmergencyMW = 0
	data[1].Lines[0].EmergencyMW = 0
	iv := newTestPool().solve(t, data)
	claim, outline := *iv.regions[2].Claim(iv.final), data[1].Outline()
	s := resend(t, claim.StandIn)
	g := s.LineLimit(9)
	heldMW := g.HeldMW()
	g.LowMW, g.HighMW = g.LowMW-90, g.HighMW-90
	at := slices.IndexFunc(s.Screened.Rests, func(m model.Meter) bool { return m.Branch == 9 })
	if at < 0 {
		at, s.Screened.Rests = len(s.Screened.Rests), append(s.Screened.Rests, model.Meter{Branch: 9})
	}
	s.Screened.Rests[at].FlowMW -= g.HeldMW() - heldMW
	claim.StandIn = s
	errs := []error{s.Validate(), claim.Consistent(&outline), claim.FollowsReport(iv.inputs[iv.final-1][1].Report, &iv.updates[iv.final-1].Slices[1], 1)}
	if t.Log(errs); !slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		t.Error("the claim passes")
	}
}
