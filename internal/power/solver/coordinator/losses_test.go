package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// lossy is a chain of four buses, of which region 1 has two. Its generator serves the last over three branches that each
// lose 1 MW at their points. Region 1's line is full, so there is a take-back.
func lossy(change func(*grid.Region)) []*grid.Region {
	data := sketch{regions: []int{1, 1, 2, 3}, loadsMW: []float64{0, 0, 0, 150},
		gens:     []grid.Gen{{Bus: 1, C1: 10}, {Bus: 4, C1: 50}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 100), sketchedLine(2, 3, 0.1, 0), sketchedLine(3, 4, 0.1, 0)}}.split()
	return withLosses(data, change)
}

func withLosses(data []*grid.Region, change func(*grid.Region)) []*grid.Region {
	for _, r := range data {
		r.Penalties = grid.DefaultMarket().Penalties
		r.LossPriceCap = 10000
		for i := range r.Lines {
			r.Lines[i].Resistance, r.Lines[i].PointMW = 1e-4, 100
		}
		for i := range r.Ties {
			r.Ties[i].Resistance, r.Ties[i].PointMW = 1e-4, 100
		}
		if change != nil {
			change(r)
		}
	}
	return data
}

func withoutLoad(r *grid.Region) { r.Buses[0].LoadMW, r.Gens = 0, nil }

func withoutPoints(r *grid.Region) {
	for i := range r.Lines {
		r.Lines[i].PointMW = 0
	}
	for i := range r.Ties {
		r.Ties[i].PointMW = 0
	}
}

func TestLossesAreSharedPricedAndHeld(t *testing.T) {
	// The flows are 100, 100 - L/3 and 100 - 2L/3.
	const lostMW = 3 / 1.02
	for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
		iv := p.solve(t, lossy(nil))
		wantNear(t, "the losses", iv.boundaries[2].Losses.At(0).MW, lostMW, 1e-5)
		wantNear(t, "region 2's share", iv.results[2].Outputs.LossMW, lostMW/3, 1e-6)
		near, far := iv.results[2].Outputs, iv.results[3].Outputs
		wantNear(t, "the prices' difference", far.Prices[0].LMP-near.Prices[0].LMP, 0.02*far.Parts[0].Energy, 1e-5)
		wantNear(t, "the loss parts'", far.Parts[0].Loss-near.Parts[0].Loss, 0.02*far.Parts[0].Energy, 1e-5)

		p.absent = map[int]bool{2: true}
		wantNear(t, "the weight without region 2", p.solve(t, lossy(nil)).boundaries[1].Losses.At(0).WeightMW, 2, 1e-9)
	}
}

// The pool makes every agent's checks, and a witness's.
func TestRandomRegionsAreHeldInALossyPool(t *testing.T) {
	for seed := range uint64(longtest.Choose(12, 600)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := reservingPool()
			if seed%4 == 0 {
				p = p.centrally()
			}
			for interval := range 3 {
				data := gridtest.RandomMarket(seed, interval)
				gridtest.RandomPoints(seed, interval, data)
				p.solve(t, data)
				if len(data) > 1 {
					p.absent = map[int]bool{data[(int(seed)+interval)/2%len(data)].ID: true}
				}
			}
		})
	}
}

// Many of these ties split an island, or leave a piece with no weight.
func TestLossesAreAlikeWhetherOneEndOpensATieOrBothDo(t *testing.T) {
	longtest.Medium(t)
	for seed := range uint64(longtest.Choose(24, 400)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			solve := func(p *testPool, bothEnds bool) map[int]*model.Result {
				data := gridtest.RandomMarket(seed, 0)
				gridtest.RandomPoints(seed, 0, data)
				for _, r := range data {
					for i, tie := range r.Ties {
						if tie.ID%3 == 0 && (bothEnds || r.ID < tie.Neighbour == (tie.ID%2 == 0)) {
							r.Ties[i].InService = false
						}
					}
				}
				return p.solve(t, data).results
			}
			want := solve(reservingPool(), true)
			for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
				for region, got := range solve(p, false) {
					wantNear(t, fmt.Sprint("the losses of region ", region), got.Outputs.LossMW, want[region].Outputs.LossMW, 1e-3)
				}
			}
		})
	}
}

func TestLossesGiveWayInAnIslandThatIsDark(t *testing.T) {
	for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
		var lost model.AllLost
		for _, b := range p.solve(t, lossy(withoutLoad)).boundaries {
			lost = append(lost, b.Lost()...)
		}
		if len(lost) != 1 || lost[0] != (model.Lost{Bus: lost[0].Bus, Price: -10000, GapMW: 3}) {
			t.Errorf("the losses are %+v", lost)
		}
	}
}

func TestEachFalseFigureOfAClaimsLossesIsCaught(t *testing.T) {
	_, fresh := reservingPool().close(t, lossy(nil), 0)
	for i, lie := range []struct {
		want string
		tell func(*closed, *model.Outputs)
	}{
		{"", func(*closed, *model.Outputs) {}},
		{"another cap", func(c *closed, _ *model.Outputs) { c.Result.Boundary.Losses.Cap++ }},
		{"its share of the losses", func(c *closed, _ *model.Outputs) { c.Result.Boundary.Losses.Pieces[0].Own.WeightMW += 1e-9 }},
		{"other losses", func(_ *closed, o *model.Outputs) { o.LossMW += 1e-6 }},
		{"energy parts", func(_ *closed, o *model.Outputs) { o.Parts[0].Energy++ }},
		{"the loss part of its price", func(_ *closed, o *model.Outputs) { o.Parts[0].Loss++; o.Parts[1].Loss++ }},
	} {
		c := fresh()
		lie.tell(c, &c.Result.Outputs)
		wantVerdict(t, i, c.ConsistentWithin(&c.outline, 1), lie.want)
	}
}

func TestARegionTurnsDownLossesThatAreNotItsOwn(t *testing.T) {
	iv := reservingPool().centrally().solve(t, lossy(nil))
	r := iv.regions[1]
	eachFails(t, iv.results[1], func(res *model.Result) error {
		_, _, err := check.Inside(r.Network, iv.data[0], res, 1)
		return err
	}, func(res *model.Result) { res.Outputs.Parts[0].Loss += 1e-5 }, func(res *model.Result) { res.Outputs.LossMW += 1e-6 })
	for i, c := range []struct {
		want string
		lie  model.LossTally
	}{
		{"", model.LossTally{}},
		{"do not lose", model.LossTally{MW: 1e-5}},
		{"the mean", model.LossTally{Price: 1e-4}},
		{"the mean", model.LossTally{Part: 1e-4}},
		{"take-back misstates", model.LossTally{BackMW: 1e-6}},
		{"take-back misstates", model.LossTally{BackPrice: 1e-6}},
	} {
		slice, b := resend(t, &iv.updates[iv.final-1].Slices[0]), resend(t, iv.boundaries[1])
		b.Losses, slice.Losses.Pieces[0].Own = slice.Losses, slice.Losses.Pieces[0].Own.Plus(c.lie)
		s := check.Setting{Slice: slice, OutputMW: slice.Schedule.OutputMW, BackMW: slice.BackMW, InjectionsMW: slice.Schedule.InjectionsMW, Magnified: []float64{1, 1}}
		s.Prices = r.Network.Losses().Charge(r.Network.Prices(slice.Prices, []int{0}, []float64{b.Shadow(1)}), slice.Losses, model.PieceLosses.Energy)
		wantVerdict(t, i, cmp.Or(check.ExactInside(r.Network, r.Bidders, r.IdleMW, s, 1), check.TakeBackInside(r.Network, r.Bidders, s, b, []float64{100 + b.RelaxationMW}, 1)), c.want)
	}
}

func TestMalformedLossesAreTurnedDown(t *testing.T) {
	p := reservingPool()
	iv := p.solve(t, lossy(nil))
	in, u := iv.inputs[iv.final-1], iv.updates[iv.final-1]
	type R = *model.Report
	eachFails(t, in[0].Report, func(r R) error { return r.ValidateShape(in[0].Equivalent) },
		func(r R) { r.Ratings.Tangents.TieSlopes = nil },
		func(r R) { r.Ratings.Tangents.TieSlopes[0] = 11 },
		func(r R) { r.Ratings.Tangents.Pieces[0].Bus = -1 },
		func(r R) { r.Ratings.Tangents.Pieces[0].Bus = 1 },
		func(r R) { r.Ratings.Tangents.Pieces[0].WeightMW, r.Ratings.Tangents.Pieces[0].Ties = 0, nil },
		func(r R) { r.Ratings.Tangents.Pieces[0].WeightMW = 1e-300 },
		func(r R) { r.Ratings.Tangents.Pieces[0].Ties[0].MW = 0 },
		func(r R) { r.Ratings.Tangents.Pieces[0].Ties[0].Tie-- },
		func(r R) { r.Ratings.Tangents.Pieces[0].Ties[0].Tie++ },
		func(r R) { r.Ratings.Tangents.Pieces[0].Ties[0].Bus++ },
		func(r R) { r.Ratings.Tangents.Pieces[0].WeightMW = 1e300 },
		func(r R) { r.Ratings.Tangents.Pieces[0].Terms = []model.Term{{MWPerRad: 1}} },
		func(r R) { r.Intakes = nil },
		func(r R) { r.Entries[0].ID++ },
		func(r R) { r.Intakes[0].ShiftFactors = append(r.Intakes[0].ShiftFactors, 0) },
		func(r R) { r.Intakes[0].ShiftFactors[1] = nan },
		func(r R) { r.Intakes[0].ShiftFactors[0] /= 2 },
		func(r R) { r.Intakes[0].OnEntry = nan },
	)
	eachFails(t, in[1].Report, func(r R) error { return r.ValidateShape(in[1].Equivalent) }, // which has no offers
		func(r R) { r.Entries = nil },
		func(r R) {
			r.Bids, r.Entries = nil, append(r.Entries, reservingPool().solve(t, reserving(nil)).in[0].Report.Entries[0])
		},
		func(r R) { r.Entries = append(r.Entries, model.Entry{EntryName: model.LossEntry(1)}) },
	)
	if later := resend(t, in[0].Report); !later.Extends(in[0].Report) {
		t.Error("a report does not extend itself")
	} else if later.Intakes[0].OnEntry++; later.Extends(in[0].Report) {
		t.Error("a report may change its intake")
	}
	type B = *model.Boundary
	eachFails(t, iv.boundaries[1], B.ValidateBorder,
		func(b B) { b.Ratings.Tangents.Pieces[0].Terms = []model.Term{{Bus: 1, MWPerRad: 1}} },
		func(b B) { b.Losses.Parts, b.Losses.FineParts = nil, nil },
	)
	eachFails(t, &u.Slices[0], func(s *model.Slice) error {
		return s.Validate(in[0].Equivalent, len(in[0].Report.Monitored), in[0].Report.Bids.Count())
	}, func(s *model.Slice) { s.Losses.Cap = 0 })
	eachFails(t, &iv.results[1].Outputs, (*model.Outputs).Validate, func(o *model.Outputs) { o.Parts[0].Energy = 0 })
	type L = *model.Losses
	eachFails(t, iv.boundaries[1].Losses, func(l L) error { return l.Validate(1, true) },
		func(l L) { l.PieceOf = nil },
		func(l L) { l.PieceOf[0]++ },
		func(l L) { l.Parts = nil },
		func(l L) { l.Parts[0] = 1e300 },
		func(l L) { l.FineParts = []float64{1} },
		func(l L) { l.Cap, l.Pieces[0].Price = 0, 0 },
		func(l L) { l.Cap = 1e300 },
		func(l L) { l.Pieces[0].Price = 2 * l.Cap },
	)
	lie := resend(t, u)
	if lie.Slices[1].Losses.Pieces[0].Below.MW++; examine.Disprove(in, iv.data[0].Penalties, lie) == nil {
		t.Error("a false tally is no proof")
	}
	if b := iv.boundaries[2]; !b.Repeats(&u.Slices[1]) || b.Repeats(&lie.Slices[1]) {
		t.Error("boundary values must repeat the tally")
	}
	p.absent = map[int]bool{2: true}
	held := p.solve(t, lossy(nil)).boundaries
	eachFails(t, held[2], func(b *model.Boundary) error { return check.StandIn(p.standIns[2], b, held) },
		func(b *model.Boundary) { b.Losses.Pieces[0].Own.MW++ })
}

func TestLossesStayInTheirOwnPiece(t *testing.T) {
	// Region 1's pieces are buses 1 and 2, and buses 3 and 4.
	data := sketch{regions: []int{1, 1, 1, 1, 2}, loadsMW: []float64{5, 5, 5, 5, 0}, gens: []grid.Gen{{Bus: 5, C1: 10}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(3, 4, 0.1, 0),
			sketchedLine(5, 1, 0.1, 0), sketchedLine(5, 2, 0.1, 0), sketchedLine(5, 3, 0.1, 0), sketchedLine(5, 4, 0.1, 0)}}.split()
	iv := reservingPool().solve(t, withLosses(data, nil))
	in, claim := iv.inputs[0][0], iv.regions[1].Claim(iv.final)
	claim.Result = resend(t, claim.Result)
	slices.Reverse(claim.Result.Boundary.Losses.PieceOf)
	wantVerdict(t, 0, claim.ExactBorder(1, iv.boundaries), "for the pieces")
	type R = *model.Report
	eachFails(t, in.Report, func(r R) error { return r.ValidateShape(in.Equivalent) },
		func(r R) { r.Ratings.Tangents.Pieces[0].Bus = 1 },
		func(r R) { r.Ratings.Tangents.Pieces[0].Terms = r.Ratings.Tangents.Pieces[1].Terms },
		func(r R) { r.Ratings.Tangents.Pieces[0].Ties = r.Ratings.Tangents.Pieces[1].Ties },
		func(r R) { r.Intakes[0] = r.Intakes[1] },
	)
}

func TestLossesMustAddUpAlongTheIslandsTree(t *testing.T) {
	type P = *model.PieceLosses
	type all = map[int]*model.Boundary
	every := func(change func(P)) func(all) {
		return func(told all) {
			for _, b := range told {
				change(&b.Losses.Pieces[0])
			}
		}
	}
	// atRoot adds to the root's own tally and to its sum, so that only the island's equations fail.
	atRoot := func(lie model.LossTally) func(all) {
		return func(told all) {
			for _, b := range told {
				if p := &b.Losses.Pieces[0]; slices.Contains(b.Buses, p.Bus) {
					p.Own = p.Own.Plus(lie)
					p.Below = p.Below.Plus(model.LossTally{MW: lie.MW, BackMW: lie.BackMW,
						Price: p.Share() * lie.Price, BackPrice: p.Share() * lie.BackPrice, Part: p.Share() * lie.Part})
				}
			}
		}
	}
	takeBackPrice := func(price float64) func(all) {
		return every(func(p P) {
			p.BackPrice, p.Own.BackPrice, p.Below.BackPrice = price, price, price*p.Below.WeightMW/p.WeightMW
		})
	}
	for i, lie := range []struct {
		want   string
		change func(*grid.Region)
		tell   func(all)
	}{
		{"", nil, func(all) {}},
		{"different caps", nil, func(b all) { b[3].Losses.Cap++ }},
		{"for the pieces", nil, func(b all) { b[1].Losses.Pieces = append(b[1].Losses.Pieces, model.PieceLosses{}) }},
		{"one that is closed", nil, func(b all) { b[1].Losses.Open = model.OpenTies{0} }},
		{"a tie that is open", func(r *grid.Region) { r.Ties[0].InService = r.ID != 3 }, func(b all) { b[2].Losses.Open = nil }},
		{"different things", nil, func(b all) { b[2].Losses.Pieces[0].Bus += 10 }},
		{"do not add up", nil, every(func(p P) { p.Below.WeightMW *= 1.001 })},
		{"do not add up", nil, every(func(p P) { p.Own.MW += 1e-3 })},
		{"do not add up", nil, every(func(p P) { p.Own.Price += 1e-3 })},
		{"do not add up", nil, atRoot(model.LossTally{WeightMW: 1e-9})},
		{"are left out", withoutPoints, func(told all) {
			for region, b := range reservingPool().solve(t, lossy(nil)).boundaries {
				p, genuine := &told[region].Losses.Pieces[0], b.Losses.Pieces[0]
				p.Own.WeightMW, p.Below.WeightMW = genuine.Own.WeightMW, genuine.Below.WeightMW
			}
		}},
		{"by the weights", nil, every(func(p P) { p.Bus += 10 })},
		{"by the weights", nil, every(func(p P) {
			p.WeightMW, p.Below.Price, p.Below.BackPrice, p.Below.Part = 2*p.WeightMW, p.Below.Price/2, p.Below.BackPrice/2, p.Below.Part/2
		})},
		{"the mean", nil, atRoot(model.LossTally{Price: 1e-3})},
		{"the mean", nil, atRoot(model.LossTally{BackPrice: 1e-3})},
		{"from the sum", nil, atRoot(model.LossTally{MW: 1e-3, BackMW: -1e-3})},
		{"from the sum", withoutLoad, atRoot(model.LossTally{MW: 4})},
		{"a held exchange does", nil, func(b all) { b[1].Curtail, b[2].Curtail, b[3].Curtail = []float64{1}, []float64{1}, []float64{1} }},
		{"beyond their cap", withoutLoad, takeBackPrice(-1e-3)},
		{"give way under it", withoutLoad, takeBackPrice(1e-3)},
		{"nothing else is", nil, func(told all) {
			takeBackPrice(1e-3)(told)
			for _, b := range told {
				p := &b.Losses.Pieces[0]
				b.Back, p.BackMW, p.Own.BackMW, p.Below.BackMW = nil, 0, 0, 0
			}
		}},
		{"has a loss part", withoutPoints, func(b all) { b[1].Losses.Parts[0], b[2].Losses.Parts[0], b[3].Losses.Parts[0] = 1, 1, 1 }},
		{"does not follow from its neighbours'", nil, func(b all) { b[3].Losses.Parts[0] += 1e-6 }},
	} {
		iv, told := reservingPool().solve(t, lossy(lie.change)), all{}
		for region, b := range iv.boundaries {
			told[region] = resend(t, b)
		}
		lie.tell(told)
		var errs []error
		for region, b := range told {
			c := iv.regions[region].Claim(iv.final)
			c.Result = resend(t, c.Result)
			c.Result.Boundary = *b
			errs = append(errs, c.ExactBorder(1, told))
		}
		wantVerdict(t, i, errors.Join(errs...), lie.want)
	}
}

func TestAReaderChecksThePublishedLosses(t *testing.T) {
	for i, c := range []struct {
		want     string
		priceCap float64
		listed   model.Lost
	}{
		{"", 100, model.Lost{MW: 3, Price: 50}},
		{"", 50, model.Lost{MW: 3, Price: 50, GapMW: 1}},
		{"the pool's cap", 0, model.Lost{MW: 3}},
		{"the pool's cap", 49, model.Lost{MW: 3, Price: 50}},
		{"give way", 100, model.Lost{MW: 3, Price: 50, GapMW: 1}},
		{"any island", 100, model.Lost{MW: 3, Price: 51}},
		{"the regions take", 100, model.Lost{MW: 4, Price: 50}},
	} {
		var a check.LossAccount
		a.Add(&model.Outputs{LossMW: 3, Parts: []model.PriceParts{{Bus: 1, Energy: 50}}}, model.AllLost{c.listed}, false)
		a.Add(&model.Outputs{LossMW: 1}, nil, true)
		wantVerdict(t, i, a.Check(grid.Penalties{LossPriceCap: c.priceCap}), c.want)
	}
}

func TestOutputsWithLossesAgreeOnlyInEveryPartOfAPrice(t *testing.T) {
	genuine := model.PriceParts{Bus: 1, Energy: 30, Loss: 2}
	want := model.Outputs{Parts: []model.PriceParts{genuine}}
	for _, parts := range []model.PriceParts{genuine, {Bus: 2, Energy: 30, Loss: 2}, {Bus: 1, Energy: 31, Loss: 2}, {Bus: 1, Energy: 30, Loss: 3}} {
		if agree := check.OutputsAgree(&model.Outputs{Parts: []model.PriceParts{parts}}, want, new(model.Boundary)); agree != (parts == genuine) {
			t.Errorf("%v agrees with %v: %v", parts, genuine, agree)
		}
	}
}
