package coordinator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// wildReport is like no region's, but is mostly valid. It bids, or has slopes.
func wildReport(random *rand.Rand, e *model.Equivalent) *model.Report {
	scale := random.Float64()
	wild := func(decades float64) float64 {
		return gridtest.Wildly(random, scale*decades) * float64(min(1, random.IntN(5)))
	}
	list := func(n int, decades float64) (values []float64) {
		for range n {
			values = append(values, wild(decades))
		}
		return values
	}
	r := &model.Report{SlopeScale: model.WarmSlopeScale, LargestMultiplier: math.Abs(wild(11)), Huge: random.IntN(2) == 0}
	for i := range random.IntN(4) {
		low := wild(12)
		r.Monitored = append(r.Monitored, model.Limit{Branch: 1e6 + i, LowMW: low, HighMW: low + math.Abs(gridtest.Wildly(random, scale*12))})
	}
	size := len(e.Buses) + len(r.Monitored)
	r.BaseMW = list(size, 13*random.Float64())
	if random.IntN(4) == 0 {
		for n := size; n > 0; n -= 1 + random.IntN(3) {
			r.Slopes = append(r.Slopes, list(n, 7))
		}
		return r
	}
	r.Bids = &model.Bids{}
	for range random.IntN(12) {
		b := model.Bid{LowMW: -math.Abs(wild(8.9)), HighMW: math.Abs(gridtest.Wildly(random, scale*8.9)), Price: wild(16), ShiftFactors: list(size, 7)}
		b.Rise = max(math.Abs(wild(16)), model.TieRise/min(b.HighMW-b.LowMW, model.NeutralMW))
		r.Bids.Offers = append(r.Bids.Offers, b)
	}
	return r
}

// One region sends anything that is valid, round after round, so the leader's caches are spoilt too.
func TestNoReportGetsAnHonestLeaderDoubted(t *testing.T) {
	t.Parallel()
	seeds := []uint64{354, 454} // in these, it matters how the cached shift factors were rounded
	for seed := range uint64(10 * *Grids) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random, data := rand.New(rand.NewPCG(seed, 0)), gridtest.RandomMarket(seed, 0)
		p := newTestPool()
		iv, _ := p.play(data) // it is only to supply honest reports
		for round := 0; round < 20 && len(iv.inputs) > 0; round++ {
			in := slices.Clone(iv.inputs[random.IntN(len(iv.inputs))])
			liar := &in[int(seed)%len(in)]
			if liar.Report = wildReport(random, liar.Equivalent); region.ValidateReport(liar.Report, liar.Equivalent) != nil {
				continue
			}
			if u, err := p.leader.Solve(in); err == nil {
				if verdict := p.witness.Check(in, resend(t, u)); verdict != check.Follows {
					t.Errorf("seed %d, round %d: the update %v: %+v", seed, round, verdict, u.Slices[0].Signals)
				}
			}
		}
	}
}

// A region can make an auction as slow as it likes. Wherever the work then runs out, the
// leader must not issue what it has: flows that were measured before the last step, or never.
func TestAnAuctionThatRunsOutOfWorkIssuesNothingWrong(t *testing.T) {
	p := biddingPool(t)
	p.method = admm
	in := slices.Clone(p.solve(t, congested()).inputs[0])
	in[1].Report = resend(t, in[1].Report)
	in[1].Report.Slopes, in[1].Report.Bids = nil, &model.Bids{}
	for budget := int64(0); budget < 3e6; budget += 50_000 {
		m, _ := p.leader.market(in)
		m.AuctionBudget = budget
		if u, err := p.leader.clear(m); err == nil {
			if verdict := p.witness.Check(in, u); verdict != check.Follows {
				t.Errorf("with a budget of %d, the update %v", budget, verdict)
			}
		}
	}
}

// garbleMarket adds offer curves and loads that are valid, and like no real grid's.
func garbleMarket(r *grid.Region, random *rand.Rand) {
	for range random.IntN(3) {
		if len(r.Gens) == 0 || random.IntN(4) == 0 {
			r.Buses[random.IntN(len(r.Buses))].LoadMW = gridtest.Wildly(random, 8)
			continue
		}
		g, scale := &r.Gens[random.IntN(len(r.Gens))], 0.3+0.7*random.Float64()
		g.C2, g.C1, g.Curve = 0, 0, grid.Curve{{MW: g.MinMW + random.Float64()*(g.MaxMW-g.MinMW), Price: gridtest.Wildly(random, 4)}}
		for range random.IntN(10) {
			last := g.Curve[len(g.Curve)-1]
			g.Curve = append(g.Curve, grid.Point{MW: last.MW + math.Abs(gridtest.Wildly(random, 6*scale))/1e3, Price: last.Price + math.Abs(gridtest.Wildly(random, 5*scale))})
		}
	}
}

// With every penalty price set no interval is infeasible, so a region that chooses its
// figures to break the solver can at most have itself left out.
func TestWildFiguresCannotStopAMarket(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range 20 * *Grids {
		random, before, data := rand.New(rand.NewPCG(uint64(seed), 0)), gridtest.Simulated(seed, 1), gridtest.Simulated(seed, 2)
		penalties, liar := gridtest.RandomPenalties(random), data[seed%len(data)]
		for _, r := range slices.Concat(before, data) {
			r.Penalties = penalties
		}
		if garbleMarket(liar, random); seed%2 == 0 {
			garble(liar, random)
		}
		if _, _, err := region.New().Open(liar); err != nil {
			continue
		}
		out := Attack{Before: before, Data: data, Liar: liar.ID, OverdueTicks: 1000 * (seed / 2 % 2),
			Wrap: func(r *region.Region) Optimiser { return r }}.Play()
		if out.Err != nil || out.Proof != nil {
			t.Errorf("seed %d, region %d, %+v: %+v", seed, liar.ID, penalties, out)
		}
	}
}

// A boaster says that its figures are huge, so that every region is sent fine parts.
type boaster struct{ *region.Region }

func (b boaster) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	e, report, err := b.Region.Open(data)
	report.Huge = true
	return e, report, err
}

func (b boaster) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	report, err := b.Region.Step(round, basedOn, slice)
	report.Huge = true
	return report, err
}

// Region 2 is all that joins the others, and says that its line is so weak that their angles
// are millions of radians apart. That converges only with fine parts. The region asks for those,
// and then goes away, so that it can neither ask again nor be left out.
func TestARegionCannotLeaveBehindAStandInThatNeedsFineParts(t *testing.T) {
	p, data := newTestPool(), chain()
	p.solve(t, data)
	liar := *data[1]
	liar.Lines = slices.Clone(liar.Lines)
	liar.Lines[0].MWPerRad = 1e-6
	p.hostile = map[int]Optimiser{2: boaster{p.regions[2]}}
	p.judge = func(judged []*grid.Region) { judged[1] = data[1] } // which has the same flows, and fewer digits
	if iv := p.solve(t, []*grid.Region{data[0], &liar, data[2]}); len(iv.leftOut) > 0 {
		t.Fatal("the region did not leave that stand-in")
	}
	p.hostile, p.absent = nil, map[int]bool{2: true}
	p.judge = func(judged []*grid.Region) { judged[1].Lines = data[1].Lines }
	p.solve(t, []*grid.Region{data[0], &liar, data[2]})
}

// A region has a breaker and a weak line, so its neighbours' angles are so large that their fine parts matter. The
// update must own up to its error, or all would converge on a dispatch whose borders fail.
func TestAnUpdateStatesTheErrorOfTheAnglesAsTheyAreSent(t *testing.T) {
	data := chain()
	data[1].Buses = append(data[1].Buses, grid.Bus{ID: 7})
	data[1].Lines[0].MWPerRad, data[1].Lines[0].From = 1e-6, 7
	data[1].Lines = append(data[1].Lines, grid.Branch{ID: 4, From: 3, To: 7, InService: true, MWPerRad: grid.BreakerMWPerRad})
	data[1].Ties = append(data[1].Ties, grid.Tie{Branch: grid.Branch{ID: 14, From: 2, To: 7, InService: true, MWPerRad: 1000}, Neighbour: 1})
	data[0].Ties = append(data[0].Ties, grid.Tie{Branch: data[1].Ties[2].Branch, Neighbour: 2})
	p, worstMW := newTestPool(), 0.0
	p.observe = func(iv *interval, u *model.Update) {
		m, _ := NewSolver(hard).market(iv.in)
		if sent, _ := check.Measure(m, u); !u.Slices[0].Disclose {
			mw := m.ErrorMW(sent, m.MismatchMW(sent))
			wantNear(t, "the stated error", u.Slices[0].ErrorMW, mw, check.ExactMW)
			clear(sent.FineAngles)
			worstMW = max(worstMW, m.ErrorMW(sent, m.MismatchMW(sent)))
		}
	}
	if _, _ = p.play(data); worstMW < model.ConvergedMismatchMW {
		t.Error("the fine parts never mattered, so nothing was tested")
	}
}

// chain is the ring with one tie open, so that region 2 is all that joins the others.
func chain() []*grid.Region {
	data := ring()
	data[0].Ties[1].InService, data[2].Ties[1].InService = false, false
	return data
}

// The same angles can be had from figures that are each ordinary. The region then cannot be
// left out as unfit, so the central solve has to succeed.
func TestOrdinaryFiguresThatMakeHugeAnglesCannotStopThePool(t *testing.T) {
	data := chain()
	data[1].Lines[0].MWPerRad, data[1].Buses[1].LoadMW = region.LeastMWPerRad, model.OrdinaryMW
	data[1].Gens = []grid.Gen{{ID: 3, Bus: 3, InService: true, MinMW: model.OrdinaryMW, MaxMW: model.OrdinaryMW}}
	data[1].Ties[1].MWPerRad, data[2].Ties[0].MWPerRad = 1e5, 1e5
	p := newTestPool()
	p.judge = func([]*grid.Region) { data[1].Lines[0].MWPerRad = 1000 } // the same flows, in fewer digits
	p.solve(t, data)
}

// A region that has never signed has a stand-in without buses, and so gets no fine parts.
func TestAskingForFinePartsCannotStopAPoolWithAnEmptyStandIn(t *testing.T) {
	p, data := newTestPool(), append(ring(), &grid.Region{ID: 4})
	p.absent, p.standIns[4], p.covered[4], p.published[4] = map[int]bool{4: true}, model.EmptyStandIn(4), data[3], &model.Outputs{}
	p.regions[2] = region.New()
	p.hostile = map[int]Optimiser{2: boaster{p.regions[2]}}
	if iv := p.solve(t, data); iv.disclosed() {
		t.Error("the rounds could not be cleared")
	}
}
