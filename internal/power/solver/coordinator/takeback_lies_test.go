package coordinator

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// takenBack is the last round of an interval in which tie 1 and line 3 are priced. Tie 2 and line 4 are met exactly, and
// so have no price. Region 2 has a rising offer on each side of its line 3, and a dear unit that is idle.
func takenBack(t *testing.T) (*interval, *model.Update) {
	iv := newTestPool().solve(t, sketch{regions: []int{1, 2, 2, 2, 3}, loadsMW: []float64{0, 150, 80, 30, 20},
		gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 40, C2: 0.1}, {Bus: 3, C1: 70, C2: 0.1}, {Bus: 4, C1: 900}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 100), sketchedLine(2, 5, 0.1, 20),
			sketchedLine(2, 3, 0.1, 20), sketchedLine(2, 4, 0.1, 30)}}.split())
	return iv, iv.updates[iv.final-1]
}

func TestARegionTurnsDownAFalseTakeBackOfItsUnitsAndLines(t *testing.T) {
	iv, u := takenBack(t)
	r := iv.regions[2]
	type inside struct {
		check.Setting
		*model.Boundary
		flowsMW []float64
		units   []interior.Unit
	}
	for i, c := range []struct {
		want  string
		spoil func(x *inside)
	}{
		{"", func(*inside) {}},
		{"beyond its limits", func(x *inside) { x.BackMW[2] = -1e-6 }},
		{"as its price asks", func(x *inside) { x.BackMW[0] += 3e-5 }},
		{"as its price asks", func(x *inside) { // the rising offers follow, but the idle unit would start
			x.Setting.Prices[2] = 900
			x.Back.Prices[0] += 1e-3
			x.BackMW[0], x.BackMW[1] = x.BackMW[0]+5e-3, x.BackMW[1]+5e-3
		}},
		{"moves too much", func(x *inside) {
			x.Back.Prices[0] += 4
			x.BackMW[0], x.BackMW[1] = x.BackMW[0]+20, x.BackMW[1]+20
		}},
		{"moves too much", func(x *inside) {
			x.Back.Untilted = true
			x.Back.Prices[0] += 4
			x.BackMW[0], x.BackMW[1] = x.BackMW[0]+20, x.BackMW[1]+20
		}},
		{"moves too much", func(x *inside) { x.Back.Untilted, x.units[0].Rise, x.BackMW[0] = true, 1e-4, 0.02 }},
		{"as its price asks", func(x *inside) { x.Back.Untilted, x.BackMW[0] = true, x.BackMW[0]+3e-5 }},
		{"does not move", func(x *inside) { // a unit that may have awards goes by its plant's prices, and not by its bus's
			x.units[0].Coupling = &interior.Coupling{Plant: &interior.Plant{Units: []int{0}, Pieces: []int{0}}}
			x.BackMW[0] += 3e-5
		}},
		{"misstates what it moves on branch 3", func(x *inside) { x.Sums[1].Back.PartsMW[0] /= 2 }},
		{"misstates what it moves on branch 3", func(x *inside) { x.Sums[1].Back = nil }},
		{"overloads branch 3", func(x *inside) { // as if the line were full the other way, and had no price
			x.Sums[1].Shadow, x.flowsMW[0] = 0, -20
		}},
	} {
		b := resend(t, iv.boundaries[2])
		x := inside{Boundary: b, flowsMW: []float64{b.Meter(3).FlowMW, 30}, units: slices.Clone(r.Units[:3])}
		x.Slice = &u.Slices[1]
		x.OutputMW, x.Setting.Prices = []float64{120, 60, 0}, []float64{64, 82, 64}
		x.BackMW = []float64{u.Slices[1].Back.Prices[0] / 0.2, -b.Sums[1].Back.PartsMW[0], 0}
		c.spoil(&x)
		wantVerdict(t, i, check.TakeBackInside(r.Network, x.units, x.Setting, b, x.flowsMW, 1), c.want)
	}
}

// keepWatts drops a take-back, as a central solve may.
func keepWatts(told map[int]*model.Boundary) {
	for _, b := range told {
		b.Back = nil
		for k := range b.Sums {
			b.Sums[k].Back = nil
		}
	}
}

func TestARegionTurnsDownAFalseTakeBackAtItsBorder(t *testing.T) {
	iv, _ := takenBack(t)
	type all = map[int]*model.Boundary
	for i, c := range []struct {
		want   string
		region int
		spoil  func(b all)
	}{
		{"", 2, func(all) {}},
		{"", 2, keepWatts},
		{"whether there is a take-back", 2, func(b all) { b[2].Sums[0].Back = nil }},
		{"whether there is a take-back", 1, func(b all) { b[1].Back, b[2].Back = nil, nil }},
		{"told different things of the take-back", 3, func(b all) { b[3].Back = nil }},
		{"told different things of the take-back", 3, func(b all) { b[3].Back.TieShadows[0]++ }},
		{"untilted at only one end", 3, func(b all) { b[3].Back.Untilted = false }},
		{"towards its true value", 2, func(b all) { b[2].Sums[1].Back.PartsMW[0] *= 2 }},
		{"towards its true value", 2, func(b all) { b[2].Sums[1].Back.PartsMW[0] *= -1 }},
		{"at a price that it may have", 2, func(b all) { b[2].Sums[1].Back.Shadow = 1e4 }},
		{"at a price that it may have", 2, func(b all) { b[2].Sums[1].Back.Shadow = -100 }},
		{"not that of its sums", 3, func(b all) { b[2].Back.TieShadows[1], b[3].Back.TieShadows[0] = 1, 1 }},
		{"does not follow from its neighbours'", 3, func(b all) { b[3].Back.Prices[0] += 1e-6 }},
		{"from a balance", 3, func(b all) { b[3].Back.Angles[0] += 1e-10 }},
		{"moves tie 2 too far", 3, func(b all) { b[3].Back.Angles[0] -= 2e-8 }},
		{"misstates what it moves on branch 1", 1, func(b all) { b[1].Sums[0].Back.PartsMW[0] /= 2 }},
	} {
		told := all{}
		for id, b := range iv.boundaries {
			told[id] = resend(t, b)
		}
		c.spoil(told)
		claim := *iv.regions[c.region].Claim(iv.final)
		claim.Result = &model.Result{Boundary: *told[c.region], Priced: claim.Result.Priced}
		wantVerdict(t, i, claim.ExactBorder(1, told), c.want)
	}
}

func TestAFalseTakeBackConvictsItsLeader(t *testing.T) {
	iv, honest := takenBack(t)
	for i, c := range []struct {
		want  string
		spoil func(s []model.Slice)
	}{
		{"", func([]model.Slice) {}},
		{"out of balance in the take-back", func(s []model.Slice) { s[2].Back.Angles[0] *= 1.001; s[2].Back.FineAngles[0] = 0 }},
		{"does not move a bid as its price asks", func(s []model.Slice) { s[1].Back.Prices[0] += 0.01 }},
		{"does not move a bid as its price asks", func(s []model.Slice) {
			s[0].Back.Untilted, s[1].Back.Untilted, s[2].Back.Untilted = false, false, false
		}},
		{"slices differ", func(s []model.Slice) { s[2].Back.Untilted = false }},
		{"slices differ", func(s []model.Slice) { s[0].Sums[0].Back = nil }},
		{"slices differ", func(s []model.Slice) { s[1].Sums[1].Back = nil }},
		{"slices differ", func(s []model.Slice) { s[0].Sums[0].Back.OverMW = 1e-20 }},
		{"misstates a flow", func(s []model.Slice) { s[1].Sums[1].Back.PartsMW[0] /= 2 }},
		{"does not fit", func(s []model.Slice) { s[2].Back = nil }},
		{"does not fit", func(s []model.Slice) { s[2].Back, s[2].BackMW = nil, nil }},
		{"does not fit", func(s []model.Slice) { s[0].Closing, s[1].Closing, s[2].Closing = false, false, false }},
		{"does not fit", func(s []model.Slice) { s[1].Back.Angles = nil }},
		{"does not fit", func(s []model.Slice) { s[1].BackMW = s[1].BackMW[1:] }},
		{"does not fit", func(s []model.Slice) { s[1].BackMW[0] = 1e8 }},
		{"does not fit", func(s []model.Slice) { s[1].Sums[1].Back.PartsMW = nil }},
		{"does not fit", func(s []model.Slice) { s[1].Sums[1].Back.PartsMW[0] = 1e8 }},
		{"does not fit", func(s []model.Slice) { s[1].Sums[1].Back.Shadow = 1e12 }},
	} {
		u := resend(t, honest)
		c.spoil(u.Slices)
		var err error
		if flaw := examine.Disprove(iv.inputs[iv.final-1], iv.leader.Penalties, u); flaw != nil {
			err = errors.New(flaw.What)
		}
		wantVerdict(t, i, err, c.want)
	}
}

func TestNoWitnessCountersignsAClosingRoundWithoutItsTakeBack(t *testing.T) {
	iv, honest := takenBack(t)
	if verdict := iv.witness.Check(iv.inputs[iv.final-1], withoutTakeBack(honest)); verdict != check.Doubtful {
		t.Errorf("the verdict is %v", verdict)
	}
}

func TestBoundaryValuesWithAMalformedTakeBackAreRejected(t *testing.T) {
	iv, _ := takenBack(t)
	eachFails(t, iv.boundaries[2], (*model.Boundary).Validate,
		func(b *model.Boundary) { b.Back.Prices = nil },
		func(b *model.Boundary) { b.InterfaceBackMW = []float64{0} },
		func(b *model.Boundary) { b.Back, b.InterfaceBackMW = nil, []float64{1e8} },
	)
}

// wantVerdict is wantReason, but an empty reason asks for no error.
func wantVerdict(t *testing.T, i int, err error, reason string) {
	t.Helper()
	if reason != "" {
		wantReason(t, i, err, reason)
	} else if err != nil {
		t.Errorf("case %d: %v", i, err)
	}
}

// Only witnesses see a round's market. So the seal must itself see that a take-back keeps to each interface.
func TestNoRegionSealsATakeBackThatOverloadsAnInterface(t *testing.T) {
	p, data := newTestPool(), limited(t, grid.DefaultMarket().Penalties, 5)
	iv := p.solve(t, data)
	lie := resend(t, iv.results[2])
	lie.Boundary.InterfaceBackMW[0] += 0.01
	told := maps.Clone(iv.boundaries)
	told[2] = &lie.Boundary
	wantReason(t, 0, check.Interfaces(told[1], told), "after the take-back")

	// Nor can a region, or the replicas in an absent one's name, misstate what its own lines add.
	claim := *iv.regions[2].Claim(iv.final)
	claim.Result = lie
	basedOn, slice := iv.inputs[iv.final-1][1].Report, &iv.updates[iv.final-1].Slices[1]
	wantReason(t, 1, region.CheckFollows(claim, basedOn, slice), "add to an interface")
	p.absent = map[int]bool{2: true}
	iv = p.solve(t, data)
	iv.boundaries[2].InterfaceBackMW[0] -= 0.01
	wantReason(t, 2, check.StandIn(p.standIns[2], iv.boundaries[2], iv.boundaries), "add to an interface")
}

func TestAnAuditorTurnsDownAFalseTakeBackOfAHeldRegion(t *testing.T) {
	for i, c := range []struct {
		want     string
		ratingMW float64 // of region 2's line, which is priced at 100 MW and met exactly at 150
		spoil    func(b *model.Boundary)
	}{
		{"", 100, func(*model.Boundary) {}},
		{"misstates what it moves on branch 2", 100, func(b *model.Boundary) { b.Sums[0].Back.PartsMW[0] /= 2 }},
		{"does not follow from its neighbours'", 100, func(b *model.Boundary) { b.Back.Prices[0] += 1e-6 }},
		{"overloads branch 2", 150, func(b *model.Boundary) { b.Back.Angles[0] += 3e-8 }},
	} {
		data := sketch{regions: []int{1, 2, 2, 3}, loadsMW: []float64{0, 0, 0, 150}, gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 4, C1: 50}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, c.ratingMW), sketchedLine(3, 4, 0.1, 0)}}.split()
		p := newTestPool()
		p.solve(t, data)
		p.absent = map[int]bool{2: true}
		told := p.solve(t, data).boundaries
		told[2] = resend(t, told[2])
		c.spoil(told[2])
		wantVerdict(t, i, check.ExactStandIn(p.standIns[2], told[2], hard, 1, told), c.want)
		keepWatts(told)
		wantVerdict(t, i, check.ExactStandIn(p.standIns[2], told[2], hard, 1, told), "")
	}
}

// Load falls by just the ramp limit, so no unit is marginal and the price is $0. No witness is honest.
func TestNoRegionSealsAFalseTakeBackThatPricesAnIslandWithNoPrice(t *testing.T) {
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{150, 150}, gens: []grid.Gen{{Bus: 1, C1: 20, RampUp: 2, RampDown: 2}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0)}}.split()
	for i := range data {
		data[i] = data[i].Under(grid.DefaultMarket(), map[int]float64{1: 310})
	}
	iv := newTestPool().solve(t, data)
	told := map[int]*model.Boundary{}
	for id, b := range iv.boundaries {
		told[id] = resend(t, b)
		told[id].Back.Prices[0] += 19
	}
	claim := *iv.regions[1].Claim(iv.final)
	claim.Result = &model.Result{Boundary: *told[1], Priced: claim.Result.Priced}
	wantReason(t, 0, claim.ExactBorder(1, told), "an island that has none")
}

func TestAWitnessTellsEachFigureOfAFalseTakeBackFromItsOwn(t *testing.T) {
	_, own := takenBack(t)
	for i, spoil := range []func(s *model.Slice){
		func(s *model.Slice) { s.Back = nil },
		func(s *model.Slice) { s.Back.Prices[0] += 1e-5 },
		func(s *model.Slice) { s.BackMW[0] += 1e-8 },
		func(s *model.Slice) { s.Sums[0].Back = nil },
		func(s *model.Slice) { s.Sums[0].Back.Shadow += 1e-5 },
		func(s *model.Slice) { s.Sums[0].Back.OverMW += 1e-8 },
	} {
		u := resend(t, own)
		if !sameTakeBack(own, u, roundBackShare) {
			t.Fatal("a take-back differs from itself")
		}
		spoil(&u.Slices[1])
		if sameTakeBack(own, u, roundBackShare) {
			t.Errorf("case %d passes", i)
		}
	}
}
