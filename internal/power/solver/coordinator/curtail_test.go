package coordinator

import (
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

// blackout saves an interval of the ring, and returns the next, in which a region is absent and
// its neighbours have opened their ties to it.
func blackout(t *testing.T, p *testPool, data func() []*grid.Region, dark int) []*grid.Region {
	p.solve(t, data())
	p.absent = map[int]bool{dark: true}
	next := data()
	for _, r := range next {
		for i := range r.Ties {
			r.Ties[i].InService = r.Ties[i].Neighbour != dark && r.ID != dark
		}
	}
	return next
}

func pricedRing() []*grid.Region { return priced(ring()) }

func curtailedMW(iv *interval, region int) (mw float64) {
	for _, v := range iv.boundaries[region].Curtailed {
		mw += v.MW
	}
	return mw
}

func TestARegionInABlackoutIsCurtailedToNothing(t *testing.T) {
	for dark, wantMW := range map[int]float64{1: -180, 2: 30, 3: 150} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			data := blackout(t, p, pricedRing, dark)
			p.judge = func(judged []*grid.Region) { judged[dark-1].Ties = data[dark-1].Ties }
			wantNear(t, "the curtailment", curtailedMW(p.solve(t, data), dark), wantMW, 1e-4)
		}
	}
}

func TestUnderHardLimitsARefusalNamesTheDarkRegionAndNotItsNeighbours(t *testing.T) {
	p := newTestPool()
	if _, proof := p.refuse(t, blackout(t, p, ring, 2)); !slices.Equal(proof.Regions, []int{2}) {
		t.Errorf("the cause is: %v", proof)
	}
}

// fallingLoad has region 1 held at an export of 180 MW, while the load is loadMW. Region 3's
// generator can take 10 MW.
func fallingLoad(t *testing.T, p *testPool, loadMW float64) *interval {
	p.solve(t, pricedRing())
	p.absent = map[int]bool{1: true}
	data := pricedRing()
	data[2].Buses[0].LoadMW, data[2].Gens[0].MinMW = loadMW-30, -10
	return p.solve(t, data)
}

func TestAHeldExportIsCurtailedOnlyIfItMustBeAndByTheLeast(t *testing.T) {
	for loadMW, wantMW := range map[float64]float64{180: 0, 170.001: 0, 170: 0, 169.999: -0.001, 100: -70} {
		iv := fallingLoad(t, newTestPool(), loadMW)
		wantNear(t, "the curtailment", curtailedMW(iv, 1), wantMW, 1e-5)
		if price := iv.dispatch.LMP[5]; math.Abs(price) > 40 {
			t.Errorf("at a load of %v MW, curtailing has set a price of %v", loadMW, price)
		}
	}
}

func TestALeaderHasNoChoiceInACurtailment(t *testing.T) {
	p := newTestPool()
	iv := fallingLoad(t, p, 100)
	in, u := iv.inputs[iv.final-1], resend(t, iv.updates[iv.final-1])
	for i := range u.Slices {
		u.Slices[i].Curtail = slices.Repeat([]float64{math.Nextafter(u.Slices[i].Curtail[0], 1)}, 2)
	}
	if verdict := p.witness.Check(in, u); verdict != check.Contradicts {
		t.Errorf("an update with another share %v", verdict)
	}

	// Each of these is caught with no witness.
	claim, outline := *p.regions[3].Claim(iv.final), iv.data[2].Outline()
	for want, lie := range map[string]func(held *model.Boundary, c *check.Claim){
		"does not give way by the share": func(held *model.Boundary, _ *check.Claim) { held.Curtailed = nil },
		"with at most six decimals":      func(held *model.Boundary, _ *check.Claim) { held.Curtailed[0].MW = 0 },
		"must be ascending":              func(held *model.Boundary, _ *check.Claim) { held.Curtailed[0].Bus = 0 },
		"values must be":                 func(held *model.Boundary, _ *check.Claim) { held.Curtail = []float64{0, 0} },
		"must be sane":                   func(held *model.Boundary, _ *check.Claim) { held.Curtail = held.Curtail[1:] },
		"one for each bus":               func(held *model.Boundary, _ *check.Claim) { held.Curtail = []float64{2e100, 2e100} },
		"within one island": func(held *model.Boundary, _ *check.Claim) {
			held.Curtail[1] = 1
			held.Curtailed = p.standIns[1].Curtailments(held.Curtail, nil)
		},
		"two ends of tie":      func(_ *model.Boundary, c *check.Claim) { c.Result.Boundary.Curtail = nil },
		"could do more itself": func(_ *model.Boundary, c *check.Claim) { c.Report.Exports[0].LeastMW -= 0.01 },
		"do more itself at":    func(_ *model.Boundary, c *check.Claim) { c.Result.Boundary.Curtail = []float64{-0.5, -0.5} },
		"does not say":         func(_ *model.Boundary, c *check.Claim) { c.Report.Exports = nil },
		"though it is present": func(_ *model.Boundary, c *check.Claim) {
			c.Result.Boundary.Curtailed = model.Curtailments{{Bus: 5, MW: 1}}
		},
	} {
		held, c := resend(t, iv.boundaries[1]), check.Claim{Report: resend(t, claim.Report), Result: resend(t, claim.Result), StandIn: claim.StandIn, Penalties: penalties, Contingencies: grid.Contingencies{}}
		lie(held, &c)
		err := c.Consistent(&outline)
		if err == nil {
			err = check.StandIn(p.standIns[1], held, map[int]*model.Boundary{2: iv.boundaries[2], 3: &c.Result.Boundary})
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %q, got %v", want, err)
		}
	}
}

func TestARegionThatCannotComeToZeroIsCaughtAndNobodyIsCurtailedForIt(t *testing.T) {
	e, honest, _ := region.New().Open(pricedRing()[2])
	for want, exports := range map[string][]model.Span{"does not say": nil, "must import": {{LeastMW: -9, MostMW: -1}}, "must export": {{LeastMW: 1, MostMW: 9}}} {
		lie := *honest
		lie.Exports = exports
		if err := check.Exports(&lie, e, penalties); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %q, got %v", want, err)
		}
		if err := check.Exports(&lie, e, hard); err != nil {
			t.Errorf("under hard limits: %v", err)
		}
	}
}

// If a region says that it can take less than it can, more is curtailed than need be. The others
// then have room to spare and do not converge, and the central solve goes by the disclosed data.
func TestARegionCannotHaveMoreCurtailedByUnderstatingWhatItCanTake(t *testing.T) {
	p := biddingPool(t)
	p.solve(t, pricedRing())
	p.hostile = map[int]Optimiser{2: meddler{p.regions[2], func(r *model.Report) { r.Exports = []model.Span{{}} }}}
	wantNear(t, "the curtailment", curtailedMW(fallingLoad(t, p, 100), 1), -70, 1e-5)
}

// A third of the regions go dark. Half their ties trip, and the others' loads change at random.
func TestNoAbsenceHasAnIntervalRefused(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	curtailed := 0
	for seed := range *markets {
		p, random := newTestPool(), rand.New(rand.NewPCG(uint64(seed), 6))
		if seed%10 == 9 {
			p.centrally()
		}
		data, next := gridtest.RandomMarket(uint64(seed), 0), gridtest.RandomMarket(uint64(seed), 1)
		if p.solve(t, data); len(data) < 2 {
			continue
		}
		p.absent = map[int]bool{}
		for range (len(data) + 2) / 3 {
			p.absent[data[random.IntN(len(data))].ID] = true
		}
		for k, r := range next {
			r.Ties, r.Penalties = slices.Clone(data[k].Ties), data[k].Penalties
			for i, tie := range r.Ties {
				if p.absent[tie.Neighbour] != p.absent[r.ID] && (tie.ID+seed)%2 == 0 {
					r.Ties[i].InService = false
				}
			}
			for i := range r.Buses {
				r.Buses[i].LoadMW *= []float64{0, 0.5, 1}[seed%3]
			}
		}
		p.judge = func(judged []*grid.Region) {
			for k := range judged {
				judged[k] = judged[k].Clone()
				judged[k].Ties = next[k].Ties
			}
		}
		iv, err := p.play(next)
		if err != nil {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		} else if slices.ContainsFunc(data, func(r *grid.Region) bool { return len(iv.boundaries[r.ID].Curtailed) > 0 }) {
			curtailed++
		}
	}
	if t.Logf("%d of %d intervals curtailed", curtailed, *markets); curtailed < *markets/10 {
		t.Error("that is too few to test anything")
	}
}

// Nobody can be left out for what a stand-in says, so whatever a region gets saved must be harmless.
func TestWildFiguresLeaveNoStandInThatStopsAMarket(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	seeds := []int{600} // in which a copy starts afresh during the central solve
	for seed := range *markets {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		p, random, data := newTestPool(), rand.New(rand.NewPCG(uint64(seed), 7)), gridtest.Simulated(seed, 1)
		next, liar, prices := gridtest.Simulated(seed, 2), data[seed%len(data)], gridtest.RandomPenalties(random)
		for _, r := range slices.Concat(data, next) {
			r.Penalties = prices
		}
		if garbleMarket(liar, random); seed%2 == 0 {
			garble(liar, random)
		}
		if _, _ = p.play(data); p.standIns[liar.ID] == nil || len(data) < 2 {
			continue
		}
		p.absent = map[int]bool{liar.ID: true}
		// Such figures are beyond the independent judge, so it is enough that every check passes.
		if iv, err := p.play(next); p.covered[next[(seed+1)%len(next)].ID] != next[(seed+1)%len(next)] {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		}
	}
}

func TestAWitnessDoubtsAFalseSumOfTheBoundsThatCurtailAnIsland(t *testing.T) {
	p := newTestPool()
	iv := fallingLoad(t, p, 100)
	u := resend(t, iv.updates[iv.final-1])
	for _, s := range u.Slices {
		for i, tie := range s.Islands {
			if tie.Depth > 0 {
				s.Islands[i].BoundMW++
			}
		}
	}
	if verdict := p.witness.Check(iv.inputs[iv.final-1], u); verdict != check.Doubtful {
		t.Errorf("the update %v", verdict)
	}
}
