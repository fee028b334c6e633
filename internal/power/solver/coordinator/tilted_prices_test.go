package coordinator

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

func TestNoRegionSealsAFarTakeBackThatItsTiltedPricesDoNotCallFor(t *testing.T) {
	for name, data := range map[string][]*grid.Region{"a unit": besideAWeakLimit(grid.Gen{Bus: 4, C1: 10.05}, 60), "a link": pinnedLosses()} {
		for i, r := range data {
			data[i] = r.Under(grid.Market{Penalties: r.Penalties}, nil)
		}
		for _, times := range []float64{1, 0, 3} {
			var told *market.Point
			g, err := newTable(true).play(data, nil, takingBack(func(_ *market.Problem, _, d *market.Point) {
				for j := 0; d.Tilted != nil && j < len(d.Multipliers); j++ {
					d.Tilted.Multipliers[j], told = times*d.Tilted.Multipliers[j], d.Tilted
				}
			}), NewSolver(hard), NewSolver(hard))
			if told == nil {
				t.Fatalf("%s has no tilted prices", name)
			}
			// A round that is turned down may give way to an honest central solve.
			if sealed := err == nil && g.results[1].Boundary.Back.Tilted[0] == told.Prices[0]; sealed != (times == 1) {
				t.Errorf("%s, with %v times its tilted prices: sealed is %v: %v", name, times, sealed, err)
			}
		}
	}
}

func TestARegionTurnsDownATakeBackWithFalseTiltedPricesAtItsBorder(t *testing.T) {
	iv := reservingPool().solve(t, pinnedLosses())
	type all = map[int]*model.Boundary
	for i, c := range []struct {
		want  string
		spoil func(b all)
	}{
		{"", func(all) {}},
		{"at only one end", func(b all) { b[3].Back.Tilted = nil }},
		{"at its tilted prices, after the take-back", func(b all) { b[1].Back.Tilted[0] += 1e-9 }},
		{"at its tilted prices, the losses", func(b all) { b[3].Losses.Pieces[0].Below.TiltedPrice += 1e-6 }},
		{"told different things", func(b all) { b[3].Losses.Pieces[0].TiltedPrice += 1e-6 }},
	} {
		told := all{}
		for id, b := range iv.boundaries {
			told[id] = resend(t, b)
		}
		c.spoil(told)
		claim := *iv.regions[3].Claim(iv.final)
		claim.Result = &model.Result{Boundary: *told[3], Priced: claim.Result.Priced}
		wantVerdict(t, i, claim.ExactBorder(1, told), c.want)
	}
	eachFails(t, iv.boundaries[3], (*model.Boundary).Validate,
		func(b *model.Boundary) { b.Back.Untilted = false },
		func(b *model.Boundary) { b.Back.Tilted, b.Back.FineTilted = []float64{0, 0}, nil },
		func(b *model.Boundary) { b.Back.Tilted, b.Back.FineTilted = []float64{1e17}, nil },
		func(b *model.Boundary) { b.Back.FineTilted[0] = 1 },
		func(b *model.Boundary) { b.Back.TiltedTieShadows = nil },
		func(b *model.Boundary) { b.Back.TiltedTieShadows[0] = 2 * model.MaxMultiplier },
	)
}

func TestATakeBackWithFalseTiltedPricesConvictsItsLeader(t *testing.T) {
	iv := reservingPool().solve(t, pinnedLosses())
	strip := func(s *model.Slice) { s.Back.Tilted, s.Back.FineTilted = nil, nil }
	weak := newTestPool().solve(t, besideAWeakLimit(grid.Gen{Bus: 4, C1: 10.05}, 60))
	for i, c := range []struct {
		want  string
		iv    *interval
		spoil func(s []model.Slice)
	}{
		{"", iv, func([]model.Slice) {}},
		{"slices differ", weak, func(s []model.Slice) { strip(&s[2]) }},
	} {
		u, penalties := resend(t, c.iv.updates[c.iv.final-1]), c.iv.leader.Penalties
		c.spoil(u.Slices)
		var err error
		if flaw := examine.Disprove(c.iv.inputs[c.iv.final-1], penalties, u); flaw != nil {
			err = errors.New(flaw.What)
		}
		wantVerdict(t, i, err, c.want)
	}
}

func TestNoRegionShowsAResultForATakeBackWithAFalseMeanOfItsTiltedPrices(t *testing.T) {
	for _, by := range []float64{0, 1e-6} {
		iv := reservingPool().solve(t, pinnedLosses())
		r, slice := iv.regions[1], resend(t, &iv.updates[iv.final-1].Slices[0])
		slice.Losses.Pieces[0].Own.TiltedPrice += by
		if _, err := r.Step(iv.final+1, iv.final-1, slice); err != nil {
			t.Fatal(err)
		}
		if shown := r.Claim(iv.final+1) != nil; shown != (by == 0) {
			t.Errorf("with the mean off by %v, shown is %v", by, shown)
		}
	}
}

// An agent sees only the border of a neighbour that is present, and that lacks the ties' priced sums.
func TestTiltedPricesAcrossAFullTieAreCheckedAgainstOnlyTheNeighboursBorders(t *testing.T) {
	iv, priced := newTestPool().solve(t, besideAWeakLimit(grid.Gen{Bus: 4, C1: 10.05}, 60)), false
	for region, own := range iv.boundaries {
		shown := map[int]*model.Boundary{}
		for id, b := range iv.boundaries {
			shown[id] = resend(t, new(b.Border()))
		}
		shown[region] = own
		claim := iv.regions[region].Claim(iv.final)
		wantVerdict(t, region, claim.ExactBorder(1, shown), "")
		for i, shadow := range own.Back.TiltedTieShadows {
			if shadow == 0 {
				continue
			}
			priced = true
			far := shown[own.Ties[i].Neighbour]
			j, _ := model.FindTie(far.Ties, own.Ties[i].ID)
			far.Back.TiltedTieShadows[j] *= 2
			wantVerdict(t, region, claim.ExactBorder(1, shown), "told different things of the take-back")
		}
	}
	if !priced {
		t.Error("no tie has a tilted shadow price")
	}
}

// A witness tallies the losses again from what the update tells. If it overlooked the tilted price of energy, no such round could be issued.
func TestATiltedPriceOfEnergyCostsNoRegionItsData(t *testing.T) {
	p := reservingPool()
	p.method.Bids = true
	iv := p.solve(t, pinnedLosses())
	last := &iv.updates[iv.final-1].Slices[2]
	if last.Disclose || last.Losses.Pieces[0].TiltedPrice == 0 {
		t.Errorf("disclosed is %v, and the tilted price of energy is %g", last.Disclose, last.Losses.Pieces[0].TiltedPrice)
	}
}

// The tilted price at the plant's bus calls for a far move, and that of its full room takes that back.
func TestARegionCountsTheTiltedPriceOfAFullRoom(t *testing.T) {
	data := besideAWeakLimit(grid.Gen{Bus: 4, C1: 10.05}, 60)
	r := data[2]
	r.Gens = append(r.Gens, grid.Gen{ID: 4, Bus: 4, InService: true, MaxMW: 20, C1: 5})
	r.Buses[len(r.Buses)-1].LoadMW += 15
	r.Reserves, r.Obligations = []grid.ReserveOffer{{Gen: 4, Product: 1, MW: 10}}, []grid.Obligation{{Requirement: spinning, MW: 5}}
	rules := grid.ReserveRules{Products: []grid.Product{{Direction: grid.Up}}}
	for i, r := range data {
		data[i] = r.Under(grid.Market{Penalties: r.Penalties, ReserveRules: rules}, nil)
	}
	p := reservingPool()
	p.method.Bids = true
	iv := p.solve(t, data)
	if last := &iv.updates[iv.final-1].Slices[2]; last.Disclose || !last.Back.HasTilted() {
		t.Errorf("after %d rounds, disclosed is %v, and having tilted prices is %v", iv.round, last.Disclose, last.Back.HasTilted())
	}
	wantNear(t, "the plant's output", iv.dispatch.MW[4], 15, 1e-6)
}
