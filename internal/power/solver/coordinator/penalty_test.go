package coordinator

import (
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

var markets = flag.Int("markets", longtest.Choose(150, 1000), "how many random markets must each get a dispatch")

var penalties = grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 700}

func priced(data []*grid.Region) []*grid.Region {
	for _, d := range data {
		d.Penalties = penalties
	}
	return data
}

func TestWithPenaltyPricesEveryIntervalHasADispatch(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	_ = parallel.Each(*markets, 8, func(seed int) error {
		p := newTestPool()
		if seed%10 == 9 {
			p.centrally()
		}
		for n := range 4 {
			if iv, err := p.play(gridtest.RandomMarket(uint64(seed), n)); err != nil {
				t.Errorf("seed %d, interval %d, round %d: %v", seed, n, iv.round, err)
			}
		}
		return nil
	})
}

// In these, two absurd inputs meet and drive a hundred million MW through ordinary lines.
func TestHugeFlowsConverge(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, seed := range []uint64{1335, 9356, 12020, 15133} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			for n := range 4 {
				p.solve(t, gridtest.RandomMarket(seed, n))
			}
		}
	}
}

func TestAbsentRegionsKeepTheirShortagesAndTheirLinesGiveWay(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	overloaded := 0
	for seed := range *markets {
		p, random := newTestPool(), rand.New(rand.NewPCG(uint64(seed), 5))
		data := gridtest.RandomMarket(uint64(seed), 0)
		if p.solve(t, data); len(data) < 2 {
			continue
		}
		next, i := gridtest.RandomMarket(uint64(seed), 1), random.IntN(len(data))
		for k := range next { // nobody switches a tie, which the judge would need at both ends
			next[k].Ties, next[k].Penalties = data[k].Ties, data[k].Penalties
		}
		p.absent = map[int]bool{data[i].ID: true}
		iv, err := p.play(next)
		if err != nil {
			t.Fatalf("seed %d, round %d: %v", seed, iv.round, err)
		}
		overloaded += len(overloadsIn(&iv.boundaries[data[i].ID].Pricing))
	}
	if overloaded == 0 {
		t.Error("no absent region had an overload")
	}
}

// overloadsIn lists the ratings' overloads, of ties too.
func overloadsIn(p *model.Pricing) (list model.Overloads) {
	for _, s := range p.Sums {
		if s.Kind == model.RatingSum && s.OverMW > 0 {
			list = append(list, model.Overload{Branch: s.Group, MW: s.OverMW})
		}
	}
	return list
}

// overloaded returns the first sum that has an overload.
func overloaded(p *model.Pricing) *model.PricedSum {
	return &p.Sums[slices.IndexFunc(p.Sums, func(s model.PricedSum) bool { return s.OverMW > 0 })]
}

// pricedRating is a branch's rating, priced from→to.
func pricedRating(region, branch int, priceCap, shadow, overMW float64) model.PricedSum {
	return model.PricedSum{Sum: model.Sum{Kind: model.RatingSum, Group: branch, Case: 1, Parts: []model.Part{{Region: region, Branch: branch, Weight: 1}}, HighMW: 10, Cap: priceCap}, Shadow: shadow, OverMW: overMW, Lister: region}
}

// priceBranch gives a branch's rating a shadow price in all the places where boundary values state it,
// as a careful liar would.
func priceBranch(b *model.Boundary, branch int, shadow float64) {
	s := b.Rating(branch)
	if s.Shadow == 0 {
		owner := b.Region
		if i, isTie := model.FindTie(b.Ties, branch); isTie && !slices.Contains(b.Buses, b.Ties[i].From) {
			owner = b.Ties[i].Neighbour
		}
		s, b.Meters = pricedRating(owner, branch, b.LineCap, 0, 0), append(slices.Clone(b.Meters), model.Meter{Branch: branch})
	}
	s.Shadow, s.Case = math.Abs(shadow), int(math.Copysign(1, shadow))
	s.Parts = []model.Part{{Region: s.Parts[0].Region, Branch: branch, Weight: float64(s.Case)}}
	b.Sums = append(slices.DeleteFunc(slices.Clone(b.Sums), func(old model.PricedSum) bool { return old.Rank() == branch }), s)
	slices.SortStableFunc(b.Sums, func(a, b model.PricedSum) int { return a.Rank() - b.Rank() })
	slices.SortFunc(b.Meters, func(a, b model.Meter) int { return a.Branch - b.Branch })
	if i, isTie := model.FindTie(b.Ties, branch); isTie {
		b.TieShadows[i] = shadow
		return
	}
	b.Binding = append(slices.DeleteFunc(b.Binding, func(old model.Constraint) bool { return old.Branch == branch }), model.Constraint{Branch: branch, Shadow: shadow})
	slices.SortFunc(b.Binding, func(x, y model.Constraint) int { return x.Branch - y.Branch })
}

// scarce is the ring with a shortage in region 3, a surplus and an overloaded line in
// region 1, and an overloaded tie between regions 2 and 3.
func scarce() []*grid.Region {
	data := priced(ring())
	data[0].Buses = append(data[0].Buses, grid.Bus{ID: 7, LoadMW: -10}, grid.Bus{ID: 8, LoadMW: 20})
	data[0].Lines = append(data[0].Lines, grid.Branch{ID: 8, From: 1, To: 8, InService: true, MWPerRad: 1000, LimitMW: 15})
	data[1].Ties[1].LimitMW, data[2].Ties[0].LimitMW = 10, 10
	data[2].Buses[0].LoadMW = 600
	return data
}

func TestViolationsAreListedAndPriced(t *testing.T) {
	data := scarce()
	data[0].LinePriceCap, data[1].LinePriceCap, data[2].LinePriceCap = 100, 100, 100
	data[0].Buses[3].LoadMW, data[2].Buses[0].LoadMW = 20, 300
	iv := newTestPool().solve(t, data)
	first := iv.results[1]
	dumped, over := first.Outputs.Surpluses, first.Boundary.Overloads()
	if len(dumped) != 1 || dumped[0].Bus != 7 || len(over) != 1 || !dense.Within(2*5e-6+model.SpreadMW, dumped[0].MW-10, over[0].MW-5) || over[0].Branch != 8 {
		t.Errorf("region 1 lists %v and %v", first.Outputs.Surpluses, first.Boundary.Overloads())
	}
	wantNear(t, "its penalty", model.PenaltyPerH(data[0].Penalties, &first.Outputs, first.Boundary.Overloads()), 10*1000+5*100, 0.01)
	if from, to := iv.boundaries[2], iv.boundaries[3]; len(from.Overloads()) != 1 || len(to.Overloads()) != 0 || !slices.Equal(overloadsIn(&from.Pricing), overloadsIn(&to.Pricing)) {
		t.Errorf("both ends should know of the tie's overload, and one list it: %v, %v", from.Sums, to.Sums)
	}
}

func TestEqualShortagesAreSharedInProportion(t *testing.T) {
	data := priced(ring())
	data[1].Buses[0].LoadMW, data[2].Buses[0].LoadMW = 200, 600
	iv := biddingPool(t).warmed(t, data)
	wantNear(t, "the smaller load's shortage", iv.dispatch.Shortage[3], 100, 1e-3)
	wantNear(t, "the larger load's shortage", iv.dispatch.Shortage[5], 300, 1e-3)
}

// Far from scarcity, a report must be the same however the load is spread over a region's buses,
// apart from its base and one aggregate. Here region 2 has nothing but load.
func TestShortagesStayOutOfOrdinaryReports(t *testing.T) {
	p, data := newTestPool(), priced(ring())
	data[1].Buses[1].LoadMW = 12
	for range 2 {
		for _, in := range p.solve(t, data).inputs {
			if r := in[1].Report; len(r.Slopes) > 0 || r.Bids != nil && (len(r.Bids.Offers) > 0 || len(r.Bids.Aggregates) > 1) {
				t.Fatalf("region 2 reported %v and %+v", r.Slopes, r.Bids)
			}
		}
	}
}

func TestACurveRunsPieceByPiece(t *testing.T) {
	p := newTestPool()
	for loadMW, want := range map[float64][2]float64{40: {70, 20}, 60: {90, 40}, 80: {110, 45}, 50: {80, 30}} {
		data := ring()
		data[0].Gens[0].C1, data[0].Gens[0].Curve = 0, grid.Curve{{MW: 50, Price: 20}, {MW: 80, Price: 20}, {MW: 80, Price: 35}, {MW: 100, Price: 45}}
		data[2].Buses[0].LoadMW, data[2].Gens[0].C1 = loadMW, 90
		iv := p.solve(t, data)
		wantNear(t, "the output", iv.dispatch.MW[1], want[0], 1e-4)
		if loadMW != 50 { // at the step, any price from 20 to 35 is right
			wantNear(t, "the price", iv.dispatch.LMP[1], want[1], 1e-3)
		}
	}
}

func TestALieAboutACapOrAnOverloadContradictsTheReports(t *testing.T) {
	iv := newTestPool().solve(t, scarce())
	in, honest := iv.inputs[iv.final-1], iv.updates[iv.final-1]
	for name, lie := range map[string]func(u *model.Update){
		"an overload hidden":   func(u *model.Update) { overloaded(&u.Slices[1].Pricing).OverMW = 0 },
		"an overload inflated": func(u *model.Update) { overloaded(&u.Slices[1].Pricing).OverMW += 0.01 },
		"an overload invented": func(u *model.Update) {
			u.Slices[2].Sums = append(u.Slices[2].Sums, pricedRating(1, 13, 700, 700, 1e-6))
		},
		"an unknown branch": func(u *model.Update) { u.Slices[2].Sums = append(u.Slices[2].Sums, pricedRating(3, 99, 700, 700, 1)) },
		"an overload inflated at both ends": func(u *model.Update) {
			overloaded(&u.Slices[1].Pricing).OverMW += 0.01
			overloaded(&u.Slices[2].Pricing).OverMW += 0.01
		},
		"another rating": func(u *model.Update) { overloaded(&u.Slices[1].Pricing).HighMW++ },
		"another cap": func(u *model.Update) {
			for i := range u.Slices {
				u.Slices[i].LineCap++
			}
		},
	} {
		u := &model.Update{Slices: slices.Clone(resend(t, honest).Slices)}
		if lie(u); NewSolver(penalties).Check(in, u) != check.Contradicts {
			t.Errorf("a lie passed: %s", name)
		}
	}
	for _, price := range []float64{0, 600, 800} {
		other := penalties
		other.LinePriceCap = price
		u, err := NewSolver(other).Solve(in)
		if err != nil {
			t.Fatal(err)
		}
		for i := range u.Slices {
			u.Slices[i].LineCap = penalties.LinePriceCap
			for k := range u.Slices[i].Sums {
				u.Slices[i].Sums[k].Cap, u.Slices[i].Sums[k].OverMW = penalties.LinePriceCap, 0
			}
		}
		if NewSolver(penalties).Check(in, u) != check.Contradicts {
			t.Errorf("an update for a cap of %g passed", price)
		}
	}
}

func TestAClaimThatMisstatesAViolationIsCaught(t *testing.T) {
	for _, c := range []struct {
		region int
		want   string
		lie    func(*closed)
	}{
		{2, "outputs less its load", func(c *closed) { c.Result.Outputs.Shortages[0].MW += 0.01 }},
		{2, "load unserved", func(c *closed) { c.Penalties.ShortagePrice += 0.01 }},
		{2, "load unserved", func(c *closed) { c.Penalties.ShortagePrice = 0 }},
		{2, "load unserved", func(c *closed) { c.Result.Outputs.Shortages[0].Bus = 3; c.Penalties.ShortagePrice = 1e-6 }},
		{0, "has a surplus", func(c *closed) { c.Penalties.SurplusPrice += 0.01 }},
		{0, "has a surplus", func(c *closed) { c.Penalties.SurplusPrice = 0 }},
		{0, "has a surplus", func(c *closed) { c.Result.Outputs.Surpluses[0].Bus = 3; c.Penalties.SurplusPrice = 1e-6 }},
		{0, "another cap", func(c *closed) { c.Penalties.LinePriceCap++ }},
		{1, "does not repeat", func(c *closed) { overloaded(&c.Result.Boundary.Pricing).OverMW += 1 }},
		{1, "does not repeat", func(c *closed) { c.slice = resend(t, c.slice); c.slice.LineCap++ }},
	} {
		_, fresh := newTestPool().close(t, scarce(), c.region)
		claim := fresh()
		c.lie(claim)
		if err := errors.Join(claim.Consistent(&claim.outline), region.CheckFollows(claim.Claim, claim.basedOn, claim.slice)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want an error about %q, got %v", c.want, err)
		}
	}
}

func TestMalformedViolationsAreRejected(t *testing.T) {
	iv := newTestPool().solve(t, scarce())
	unprice := func(b *model.Boundary) { b.Pricing, b.Binding, b.TieShadows = model.Pricing{}, nil, []float64{0, 0} }
	for name, change := range map[string]func(*model.Result){
		"no cap": func(r *model.Result) {
			r.Boundary.LineCap = 0
			for k := range r.Boundary.Sums {
				r.Boundary.Sums[k].Cap = 0
			}
		},
		"a negative cap":                func(r *model.Result) { r.Boundary.LineCap = -1; unprice(&r.Boundary) },
		"a huge cap":                    func(r *model.Result) { r.Boundary.LineCap = 1e9; unprice(&r.Boundary) },
		"a tie above the cap":           func(r *model.Result) { priceBranch(&r.Boundary, 11, 701) },
		"a line above the cap":          func(r *model.Result) { priceBranch(&r.Boundary, 2, 701) },
		"an unpriced overload":          func(r *model.Result) { priceBranch(&r.Boundary, 12, 699) },
		"a negative overload":           func(r *model.Result) { overloaded(&r.Boundary.Pricing).OverMW = -1 },
		"another cap on one rating":     func(r *model.Result) { r.Boundary.Sums[0].Cap++ },
		"a rating under another region": func(r *model.Result) { r.Boundary.Sums[0].Lister = 9 },
		"a price with no sum":           func(r *model.Result) { r.Boundary.TieShadows[0]++ },
		"a rating with no meter":        func(r *model.Result) { r.Boundary.Meters = nil },
		"a rating of two flows": func(r *model.Result) {
			r.Boundary.Sums[0].Parts = append(r.Boundary.Sums[0].Parts, model.Part{Region: 1, Branch: 1, Weight: 1})
		},
		"a rating twice": func(r *model.Result) {
			r.Boundary.Sums = append(r.Boundary.Sums, r.Boundary.Sums[len(r.Boundary.Sums)-1])
			r.Boundary.TieShadows[1] *= 2
		},
		"another region's rating": func(r *model.Result) { r.Boundary.Sums = append(r.Boundary.Sums, pricedRating(3, 99, 700, 1, 0)) },
		"a negative shortage":     func(r *model.Result) { r.Outputs.Shortages = []model.Unbalance{{Bus: 3, MW: -1}} },
		"surpluses out of order":  func(r *model.Result) { r.Outputs.Surpluses = []model.Unbalance{{Bus: 4, MW: 1}, {Bus: 3, MW: 1}} },
	} {
		r := resend(t, iv.results[2])
		if change(r); r.Validate() == nil {
			t.Errorf("a result passed with %s", name)
		}
	}
	if lower := (grid.Penalties{ShortagePrice: 5000, LinePriceCap: 600}); check.Penalties(&iv.results[2].Outputs, lower) == nil {
		t.Error("a reader passed a shadow price above the cap")
	}
	in := iv.inputs[iv.final-1][0]
	for _, change := range []func(*model.Slice){func(s *model.Slice) { s.LineCap = -1 }, func(s *model.Slice) { s.Sums = []model.PricedSum{pricedRating(1, 8, 700, 700, -1)} }} {
		s := resend(t, &iv.updates[iv.final-1].Slices[0])
		if change(s); s.Validate(in.Equivalent, len(in.Report.Monitored), in.Report.Bids.Count()) == nil {
			t.Errorf("a slice passed with a cap of %g and sums %v", s.LineCap, s.Sums)
		}
	}
	report := resend(t, in.Report)
	if report.Monitored[0].Branch = in.Equivalent.Ties[0].ID; region.ValidateReport(report, in.Equivalent) == nil {
		t.Error("a report passed that monitors a tie")
	}
}

// Whoever computed a dispatch, each region sees for itself whether its violations are the best that it can do.
func TestARegionWillNotSignAWrongResultAboutViolations(t *testing.T) {
	for name, alter := range map[string]func(*grid.Region){
		"a lower shortage price": func(r *grid.Region) { r.ShortagePrice -= 0.01 },
		"a lower surplus price":  func(r *grid.Region) { r.SurplusPrice -= 0.01 },
		"a lower cap":            func(r *grid.Region) { r.LinePriceCap -= 0.01 },
	} {
		told := scarce()
		for _, d := range told {
			alter(d)
		}
		iv := newTestPool().solve(t, told)
		if !slices.ContainsFunc(scarce(), func(d *grid.Region) bool { return check.Result(d, iv.results[d.ID], iv.boundaries) != nil }) {
			t.Errorf("every region signed the optimum for %s", name)
		}
	}
	iv := newTestPool().solve(t, scarce())
	for name, c := range map[string]struct {
		region int
		lie    func(*model.Result)
	}{
		"an unknown generator":       {1, func(r *model.Result) { r.Outputs.Gens = append(r.Outputs.Gens, model.Output{Gen: 99, MW: 0}) }},
		"a hidden overload of a tie": {2, func(r *model.Result) { overloaded(&r.Boundary.Pricing).OverMW = 0 }},
		"a shortage where there is no load": {3, func(r *model.Result) {
			r.Outputs.Shortages = append(r.Outputs.Shortages, model.Unbalance{Bus: 6, MW: 1e-6})
		}},
		"a surplus where there is no output": {3, func(r *model.Result) { r.Outputs.Surpluses = []model.Unbalance{{Bus: 6, MW: 1e-6}} }},
	} {
		r := resend(t, iv.results[c.region])
		if c.lie(r); check.Result(scarce()[c.region-1], r, iv.boundaries) == nil {
			t.Errorf("a region signed %s", name)
		}
	}
	far := *resend(t, iv.boundaries[3])
	far.LineCap = 800
	for k := range far.Sums {
		far.Sums[k].Cap, far.Sums[k].OverMW = 800, 0
	}
	if check.Result(scarce()[0], iv.results[1], map[int]*model.Boundary{2: iv.boundaries[2], 3: &far}) == nil {
		t.Error("a region signed though its neighbour was told another cap")
	}
}
