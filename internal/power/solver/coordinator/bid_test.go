package coordinator

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// biddingPool is for the tests of bids, which need not run again under the other method.
func biddingPool(t *testing.T) *testPool {
	if !usualMethod.Bids {
		t.Skip("a test of bids")
	}
	return newTestPool()
}

// warmed plays an interval twice, so that the second opens with bids.
func (p *testPool) warmed(t *testing.T, data []*grid.Region) *interval {
	t.Helper()
	p.solve(t, data)
	return p.solve(t, data)
}

func (iv *interval) allBid() bool {
	return !slices.ContainsFunc(slices.Concat(iv.inputs...), func(in model.Input) bool { return in.Report != nil && in.Report.Bids == nil })
}

func TestAWarmIntervalTakesAFewRoundsAndShowsFewOffers(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p, w := biddingPool(t), synthetic(t, 2000, 40, 8)
	if iv := p.solve(t, w.Regions(1)); iv.round > model.ColdSteps+4 || iv.disclosed() {
		t.Errorf("the cold interval took %d rounds", iv.round)
	}
	for n := 2; n <= 8; n++ {
		iv, needless, movable := p.solve(t, w.Regions(n)), 0, 0
		for i, d := range iv.data {
			report, takenMW := p.regions[d.ID].Reported(iv.final), iv.updates[iv.final-1].Slices[i].TakenMW
			cleared := len(iv.inputs[iv.final-1][i].Report.Bids.Offers)
			for k, b := range report.Bids.Offers {
				if k >= cleared || takenMW[k] <= b.LowMW || takenMW[k] >= b.HighMW {
					needless++
				}
			}
			movable += report.Movable
		}
		if iv.round > 3 || !iv.allBid() || needless > movable/10 {
			t.Errorf("interval %d took %d rounds, and showed %d of %d offers that are not marginal", n, iv.round, needless, movable)
		}
	}
}

// Flat offers in whole steps make many ties, and leave the auction's matrix singular.
func TestBidsClearOnAwkwardGridsAsOffersChange(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range longtest.Choose(180, 900) {
		p, random := biddingPool(t), rand.New(rand.NewPCG(uint64(seed), 9))
		for n := range 5 {
			data := awkward(seed)
			for _, d := range data {
				for i := range d.Gens {
					g := &d.Gens[i]
					if random.IntN(3) == 0 {
						g.C1 *= 1 + 0.3*random.NormFloat64()
					}
					if random.IntN(2) < seed/60%3 {
						g.C2, g.C1 = 0, 5*math.Round(g.C1/5)
					}
				}
			}
			if iv, err := p.play(data); err != nil || iv.disclosed() || n > 0 && (iv.round > 6 || !iv.allBid()) {
				t.Fatalf("seed %d, interval %d: %d rounds, %v", seed, n, iv.round, err)
			}
		}
	}
}

// equalOffers is the ring with three generators that offer the same, two of them at one bus.
func equalOffers() []*grid.Region {
	data := ring()
	data[0].Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MinMW: 20, MaxMW: 120, C1: 10}, {ID: 3, Bus: 1, InService: true, MaxMW: 300, C1: 10}}
	data[2].Gens = []grid.Gen{{ID: 2, Bus: 5, InService: true, MaxMW: 400, C1: 10}}
	return data
}

func TestEqualOffersRunAtEqualSharesWhateverCameBefore(t *testing.T) {
	for _, before := range []float64{10, 5, 50} {
		p, data := biddingPool(t), equalOffers()
		p.method.Window = 0 // so that an equal offer may be held at first
		data[2].Gens[0].C1 = before
		p.warmed(t, data)
		iv := p.solve(t, equalOffers())
		for gen, mw := range map[int]float64{1: 20 + 20, 3: 60, 2: 80} {
			wantNear(t, "an equal offer's output", iv.dispatch.MW[gen], mw, 1e-4)
		}
	}
}

func TestALeaderHasNoChoiceAmongBids(t *testing.T) {
	iv := biddingPool(t).warmed(t, equalOffers())
	for name, lie := range map[string]func(mw []float64){
		"a megawatt between equal offers": func(mw []float64) { mw[0], mw[1] = mw[0]+1, mw[1]-1 },
		"50 kW between them":              func(mw []float64) { mw[0], mw[1] = mw[0]-0.05, mw[1]+0.05 },
		"more than was bid":               func(mw []float64) { mw[0], mw[1] = mw[0]+90, mw[1]-90 },
		"no number":                       func(mw []float64) { mw[0] = math.NaN() },
	} {
		u := resend(t, iv.updates[0])
		if lie(u.Slices[0].TakenMW); NewSolver(hard).Check(iv.inputs[0], u) != check.Contradicts {
			t.Errorf("a lie passed: %s", name)
		}
	}
}

// A bid that is at its end has no regret, however much more is taken of it.
func TestALeaderCannotTakeMoreThanWasBid(t *testing.T) {
	data := equalOffers()
	data[0].Gens[0].C1, data[0].Gens[1].C1 = 9.995, 10.005
	iv := biddingPool(t).warmed(t, data)
	u := resend(t, iv.updates[0])
	mw := u.Slices[0].TakenMW
	if mw[0], mw[1] = mw[0]+1, mw[1]-1; NewSolver(hard).Check(iv.inputs[0], u) != check.Contradicts {
		t.Error("one generator was run above its range, and the other below")
	}
}

// Each bus's price may be off by rounding. A leader that tilts them all one way, along a
// chain of regions, could shift equal offers at its two ends without breaking any equation.
func TestPricesThatDriftAreNotCountersigned(t *testing.T) {
	const n = 60
	var data []*grid.Region
	for id := 1; id <= n; id++ {
		r := &grid.Region{ID: id, Buses: []grid.Bus{{ID: id, LoadMW: 1}}}
		for _, other := range []int{id - 1, id + 1} {
			if from := min(id, other); other >= 1 && other <= n {
				r.Ties = append(r.Ties, grid.Tie{Branch: grid.Branch{ID: from, From: from, To: from + 1, InService: true, MWPerRad: 1000}, Neighbour: other})
			}
		}
		data = append(data, r)
	}
	data[0].Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 100, C1: 10}}
	iv := biddingPool(t).warmed(t, data)
	u, rise := resend(t, iv.updates[0]), 0.0
	for i := 1; i < n; i++ {
		rise += float64(n-i) * check.PriceError(10, 10)
		u.Slices[i].Prices[0] += rise
	}
	if verdict := NewSolver(hard).Check(iv.inputs[0], u); verdict != check.Doubtful {
		t.Errorf("prices that drift by %g $/MWh: the update %v", rise, verdict)
	}

	// A leader holds its own update to the same tests, so that it is never doubted.
	m, err := NewSolver(hard).market(iv.inputs[0])
	if err != nil {
		t.Fatal(err)
	}
	for i := range u.Slices { // half the drift, so that each bus's own equation is well within a leader's tolerance
		u.Slices[i].Prices[0] = (u.Slices[i].Prices[0] + iv.updates[0].Slices[i].Prices[0]) / 2
	}
	if !check.Issuable(m, iv.updates[0], check.IssuedExcess) || !check.Issuable(m, u, math.Inf(1)) {
		t.Fatal("apart from the drift, both updates should be fit to issue")
	}
	if check.Issuable(m, u, check.IssuedExcess) {
		t.Error("a leader would issue the prices that drift")
	}
	misfit := resend(t, iv.updates[0])
	if misfit.Slices[1].LargestMultiplier++; check.Issuable(m, misfit, check.IssuedExcess) {
		t.Error("a leader would issue slices whose signals differ")
	}
}

// grown plays an interval in which region 3 of the congested ring answers with one more offer.
func grown(t *testing.T) (e *model.Equivalent, basedOn *model.Report, slice *model.Slice, answer *model.Report) {
	p, data := biddingPool(t), congested()
	data[2].Lines[0].LimitMW = 100
	data[2].Gens = append(data[2].Gens, grid.Gen{ID: 4, Bus: 6, InService: true, MaxMW: 50, C1: 90}, grid.Gen{ID: 5, Bus: 5, InService: true, MaxMW: 200, C1: 60})
	data[2].Buses[0].LoadMW = 170
	p.warmed(t, data)
	data[2].Buses[0].LoadMW = 300
	iv := p.solve(t, data)
	basedOn, answer = iv.inputs[0][2].Report, iv.inputs[1][2].Report
	if len(basedOn.Monitored) == 0 || len(basedOn.Bids.Offers) == 0 || len(answer.Bids.Offers) <= len(basedOn.Bids.Offers) || len(answer.Bids.Aggregates) == 0 {
		t.Fatalf("the report should monitor a line, and grow: %+v, %+v", basedOn, answer.Bids)
	}
	return iv.in[2].Equivalent, basedOn, &iv.updates[0].Slices[2], answer
}

func TestARegionThatContradictsItsBidsIsCaught(t *testing.T) {
	_, basedOn, slice, honest := grown(t)
	if slice.Closing {
		t.Error("a round that takes an aggregate cannot be the last")
	}
	for name, change := range map[string]func(*model.Report){
		"its base":         func(r *model.Report) { r.BaseMW[0]++ },
		"a limit":          func(r *model.Report) { r.Monitored[0].HighMW-- },
		"no lines":         func(r *model.Report) { r.Monitored = nil },
		"no offers":        func(r *model.Report) { r.Bids.Offers = nil },
		"a price":          func(r *model.Report) { r.Bids.Offers[0].Price++ },
		"a rise":           func(r *model.Report) { r.Bids.Offers[0].Rise++ },
		"how far it falls": func(r *model.Report) { r.Bids.Offers[0].LowMW-- },
		"how far it rises": func(r *model.Report) { r.Bids.Offers[0].HighMW++ },
		"shift factors":    func(r *model.Report) { r.Bids.Offers[0].ShiftFactors[0]++ },
	} {
		answer := resend(t, honest)
		change(answer)
		if err := check.Answer(basedOn, slice, answer); err == nil || !strings.Contains(err.Error(), "what it had bid") {
			t.Errorf("it changed %s: %v", name, err)
		}
	}
}

func TestMalformedBidsAreRejected(t *testing.T) {
	e, _, slice, honest := grown(t)
	bid := func(change func(*model.Bid)) func(*model.Report) {
		return func(r *model.Report) { change(&r.Bids.Offers[0]) }
	}
	for name, change := range map[string]func(*model.Report){
		"slopes too":       func(r *model.Report) { r.Slopes = [][]float64{{1}} },
		"a disclosure too": func(r *model.Report) { r.Disclosure = &model.Disclosure{} },
		"too many": func(r *model.Report) {
			r.Movable, r.Bids.Aggregates = model.MaxEntries, slices.Repeat(r.Bids.Aggregates[:1], model.MaxBids)
		},
		"a bad aggregate":               func(r *model.Report) { r.Bids.Aggregates[0].Rise = -1 },
		"a short list of shift factors": bid(func(b *model.Bid) { b.ShiftFactors = b.ShiftFactors[1:] }),
		"a huge shift factor":           bid(func(b *model.Bid) { b.ShiftFactors[0] = 1e9 }),
		"a huge size":                   bid(func(b *model.Bid) { b.HighMW = 1e9 }),
		"no price":                      bid(func(b *model.Bid) { b.Price = math.NaN() }),
		"a forced rise":                 bid(func(b *model.Bid) { b.LowMW, b.HighMW = 1, 2 }),
		"a forced fall":                 bid(func(b *model.Bid) { b.LowMW, b.HighMW = -2, -1 }),
		"a flat offer":                  bid(func(b *model.Bid) { b.Rise = 0 }),
		"all but flat":                  bid(func(b *model.Bid) { b.HighMW, b.Rise = 1e6, 1e-11 }),
		"too many numbers": func(r *model.Report) {
			r.BaseMW, r.Movable = make([]float64, model.MaxShiftFactors/model.MaxBids+1), model.MaxBids
			r.Bids = &model.Bids{Offers: slices.Repeat([]model.Bid{{HighMW: 1, Rise: 1, ShiftFactors: r.BaseMW}}, model.MaxBids)}
		},
	} {
		r := resend(t, honest)
		if change(r); r.ValidateBids() == nil || region.ValidateReport(r, e) == nil {
			t.Errorf("a report passed with %s", name)
		}
	}
	const most = grid.MaxCurvePoints + 1 + 2*model.MaxBusUnits // the pieces of one curve, and two buses' shortages and surpluses
	for _, n := range []int{most, most + 1} {
		r := model.Report{Bids: &model.Bids{Offers: make([]model.Bid, n-1), Aggregates: make([]model.Bid, 1)}}
		if err := check.Report(&r, e, &grid.Outline{GenBuses: []int{1}}, 2); (err == nil) != (n == most) {
			t.Errorf("%d bids for one generator and two buses: %v", n, err)
		}
	}
	lines, bids := len(slice.LineShadows), len(slice.TakenMW)
	for name, change := range map[string]func(*model.Slice){
		"too few amounts": func(s *model.Slice) { s.TakenMW = s.TakenMW[1:] },
		"a huge amount":   func(s *model.Slice) { s.TakenMW[0] = 1e9 },
		"a step too far":  func(s *model.Slice) { s.Step = model.CentralStep + 1 },
	} {
		s := resend(t, slice)
		if change(s); s.Validate(e, lines, bids) == nil {
			t.Errorf("a slice passed with %s", name)
		}
	}
}

func TestARestartedRegionBidsAtOnce(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.solve(t, w.Regions(1))
	for id := range p.regions {
		p.regions[id] = region.New()
		p.regions[id].Resume(p.published[id])
	}
	if iv := p.solve(t, w.Regions(2)); iv.round > 3 || !iv.allBid() {
		t.Errorf("after a restart of every region, an interval took %d rounds", iv.round)
	}
}

func TestARegionThatKnowsNoPricesJoinsThoseThatBid(t *testing.T) {
	t.Parallel()
	for seed := range 60 {
		p, data := biddingPool(t), awkward(seed)
		p.solve(t, data)
		delete(p.regions, data[seed%len(data)].ID)
		if iv := p.solve(t, data); iv.disclosed() || iv.round > model.ColdSteps+4 {
			t.Errorf("seed %d: %d rounds", seed, iv.round)
		}
	}
}

// No slice that a compromised majority could certify makes a region that bids fail a check.
func TestNoSliceMakesAnHonestBidderFail(t *testing.T) {
	t.Parallel()
	for seed := range 10 * *Grids {
		p, random, data := biddingPool(t), rand.New(rand.NewPCG(uint64(seed), 0)), gridtest.Simulated(seed, 1)
		p.solve(t, data)
		r := p.regions[data[0].ID]
		e, opening, _ := r.Open(data[0])
		reports, wild := []*model.Report{opening}, func(n int, decades float64) (list []float64) {
			for range n {
				list = append(list, gridtest.Wildly(random, decades))
			}
			return list
		}
		for round := uint64(1); round < 30; round++ {
			basedOn := round - 1 - random.Uint64N(min(round, 3))
			from, n := reports[basedOn], len(e.Buses)
			slice := &model.Slice{Prices: wild(n, 16*random.Float64()), Angles: wild(n, 18), TieShadows: wild(len(e.Ties), 11),
				LineShadows: wild(len(from.Monitored), 11), TakenMW: wild(from.Bids.Count(), 7),
				Signals: model.Signals{SlopeScale: 1, LargestMultiplier: gridtest.Wildly(random, 11), Closing: round%2 == 0, Step: model.BidStep}}
			answer, err := r.Step(round, basedOn, slice)
			if err == nil {
				err = errors.Join(region.ValidateReport(resend(t, answer), e), check.Answer(from, slice, resend(t, answer)))
			}
			if reports = append(reports, answer); err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
		}
	}
}

// But for the relaxation, an island whose only generator runs flat out could be given any price above its offer.
func TestAnIslandThatRunsFlatOutHasThePriceOfItsLastMW(t *testing.T) {
	data := equalOffers()
	data[1].Buses = append(data[1].Buses, grid.Bus{ID: 9, LoadMW: 50})
	data[1].Gens = []grid.Gen{{ID: 9, Bus: 9, InService: true, MaxMW: 50, C1: 10}}
	iv := biddingPool(t).warmed(t, data)
	in, u := iv.inputs[0], resend(t, iv.updates[0])
	wantNear(t, "its price", u.Slices[1].Prices[2], 10, 1e-5)
	u.Slices[1].Prices[2] = 9e4
	for i := range u.Slices {
		u.Slices[i].LargestMultiplier = 9e4
	}
	if verdict := NewSolver(hard).Check(in, u); verdict != check.Contradicts {
		t.Errorf("a higher price %v", verdict)
	}
}
