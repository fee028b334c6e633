package coordinator

import (
	"maps"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// Each lie here is told so that one condition alone stands in its way. A false figure loses its fine part, say, which would give it away too.

func TestBoundaryValuesThatAreMalformedInOneFigureAreRejected(t *testing.T) {
	iv, _ := takenBack(t)
	eachFails(t, iv.boundaries[2], (*model.Boundary).ValidateBorder,
		func(b *model.Boundary) { b.Angles, b.FineAngles = nil, nil },
		func(b *model.Boundary) { b.Prices, b.FinePrices = nil, nil },
		func(b *model.Boundary) { b.Angles[0], b.FineAngles = math.Inf(1), nil },
		func(b *model.Boundary) { b.Prices[0], b.FinePrices = math.Inf(1), nil },
		func(b *model.Boundary) { b.InterfaceLinesMW, b.InterfaceBackMW = []float64{0}, []float64{0} },
		func(b *model.Boundary) { b.RelaxationMW = -b.RelaxationMW },
		func(b *model.Boundary) { b.Ratings.Supplies = make(model.Supplies, len(b.Ties)+1) },
		func(b *model.Boundary) { b.Meters[0].FlowMW = math.Inf(1) },
		func(b *model.Boundary) {
			s := &b.Sums[0]
			s.Parts, s.Back = append(s.Parts, model.Part{Region: 2, Branch: 3, Weight: 1}), nil
		},
	)
	iv = newTestPool().solve(t, limited(t, grid.DefaultMarket().Penalties, 5))
	eachFails(t, iv.boundaries[2], (*model.Boundary).ValidateBorder, func(b *model.Boundary) { b.InterfaceLinesMW[0] = math.Inf(1) })
}

func TestASliceThatIsMalformedInOneFigureIsRejected(t *testing.T) {
	iv, u := takenBack(t)
	in := iv.inputs[iv.final-1][1]
	eachFails(t, &u.Slices[1], func(s *model.Slice) error { return s.Validate(in.Equivalent, len(in.Limits()), in.Bids().Count()) },
		func(s *model.Slice) { s.Angles, s.FineAngles = nil, nil },
		func(s *model.Slice) { s.Prices, s.FinePrices = nil, nil },
		func(s *model.Slice) { s.Angles[0], s.FineAngles = math.Inf(1), nil },
		func(s *model.Slice) { s.Prices[0], s.FinePrices = math.Inf(1), nil },
		func(s *model.Slice) { s.Schedule, s.Disclose, s.Back, s.BackMW = new(model.Schedule), false, nil, nil },
	)
}

func TestAStandInWithMalformedAnglesIsRejected(t *testing.T) {
	iv, _ := takenBack(t)
	for _, angles := range [][]float64{nil, {math.Inf(1)}} {
		s := *iv.standIns[2]
		s.Angles, s.FineAngles = angles, nil
		wantReason(t, len(angles), s.Validate(), "one sane angle")
	}
}

func TestBoundaryValuesWithOtherBusesOrAnotherTakeBackAreToldApart(t *testing.T) {
	iv, u := takenBack(t)
	b, e := resend(t, iv.boundaries[2]), iv.in[1].Equivalent
	if !b.Repeats(&u.Slices[1]) || !b.IsOf(e) {
		t.Fatal("the honest values do not pass")
	}
	b.Back.Prices[0]++
	b.Buses[0]++
	if b.Repeats(&u.Slices[1]) || b.IsOf(e) {
		t.Errorf("they repeat the slice: %t; they are of the equivalent: %t", b.Repeats(&u.Slices[1]), b.IsOf(e))
	}
}

func TestAClaimCannotLeaveOutAPriceOrItsNetworkOrShadeItsAngles(t *testing.T) {
	_, fresh := newTestPool().close(t, congested(), 1)
	for i, lie := range []struct {
		want string
		tell func(*closed)
	}{
		{"published prices", func(c *closed) { // a price that is missing is not $0
			b := &c.Result.Boundary
			b.Prices[0], b.FinePrices, b.Back.Prices[0], b.Back.FinePrices = 0, nil, 0, nil
			c.Result.Outputs.Prices = slices.DeleteFunc(c.Result.Outputs.Prices, func(p model.Price) bool { return p.Bus == b.Buses[0] })
		}},
		{"differ on the angles", func(c *closed) { c.StandIn.FineAngles = slices.Repeat([]float64{1e-30}, len(c.StandIn.Angles)) }},
		{"has no network", func(c *closed) { c.StandIn.Wiring = nil }},
	} {
		c := fresh()
		lie.tell(c)
		wantReason(t, i, c.Consistent(&c.outline), lie.want)
	}
	honest, moved := fresh().Result, fresh().Result
	moved.Outputs.Prices[len(moved.Outputs.Prices)-1].Bus++
	if !check.OutputsAgree(&honest.Outputs, honest.Outputs, &honest.Boundary) || check.OutputsAgree(&moved.Outputs, honest.Outputs, &honest.Boundary) {
		t.Error("the right price at the wrong bus is not told from the truth")
	}
}

func TestAClaimMustHoldTheInjectionsAndTheTakeBackOfItsSchedule(t *testing.T) {
	_, fresh := newTestPool().centrally().close(t, limited(t, grid.DefaultMarket().Penalties, 5), 1)
	for i, tell := range []func(*closed){
		func(c *closed) { c.Result.Boundary.InterfaceBackMW[0] += 1e-6 },
		func(c *closed) { c.StandIn.RelaxedMW[0] += 1e-6 },
		func(c *closed) { c.StandIn.InjectionsMW[0] += 1e-6 },
	} {
		c := fresh()
		c.StandIn.RelaxedMW = slices.Clone(c.StandIn.RoundMW())
		wantVerdict(t, i, region.CheckFollows(c.Claim, c.basedOn, c.slice), "")
		tell(c)
		wantReason(t, i, region.CheckFollows(c.Claim, c.basedOn, c.slice), "not the schedule that it was sent")
	}
}

func TestARegionTurnsDownANeighbourThatWasToldOfNoTakeBack(t *testing.T) {
	iv, _ := takenBack(t)
	told := maps.Clone(iv.boundaries)
	told[3] = resend(t, told[3])
	told[3].Back = nil
	wantReason(t, 0, check.Result(iv.data[1], iv.results[2], told), "told different things of the take-back")
}

func TestARoundIsHeldToTheSealsChecksOfItsBordersAndItsTakeBack(t *testing.T) {
	if !usualMethod.Bids {
		t.Skip("a test of bids")
	}
	iv, honest := takenBack(t)
	m, err := iv.leader.market(iv.inputs[iv.final-1])
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range []struct {
		want  string
		spoil func(*model.Slice)
	}{
		{"", func(*model.Slice) {}},
		{"from an exact balance", func(s *model.Slice) { s.Angles[0] += 1e-9 }},
		{"after the take-back, the price", func(s *model.Slice) { s.Back.Prices[0] += 1e-6 }},
	} {
		u := resend(t, honest)
		c.spoil(&u.Slices[2])
		wantVerdict(t, i, check.ExactBorders(m, u, 1), c.want)
	}
}

func TestAnyUpdateOnTiesThatDoNotMatchIsALie(t *testing.T) {
	iv, u := takenBack(t)
	in := slices.Clone(iv.inputs[iv.final-1])
	in[0].Equivalent = resend(t, in[0].Equivalent)
	in[0].Equivalent.Ties[0].MWPerRad *= 2
	if examine.Disprove(in, iv.leader.Penalties, u) == nil {
		t.Error("it is not disproved")
	}
}

// The tie is overloaded, and so priced at the cap.
func TestALeaderCannotHideAPriceInAMultipliersFinePartsOrPassTheCap(t *testing.T) {
	data := priced(sketch{regions: []int{1, 2}, loadsMW: []float64{0, 150}, gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 3020}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 100)}}.split())
	for _, r := range data {
		r.LinePriceCap = 2000
	}
	iv := newTestPool().solve(t, data)
	m, err := iv.leader.market(iv.inputs[iv.final-1])
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		fine float64
		want []float64 // of the island's balance, and of the tie
	}{{1e-16, []float64{1e-16, 0}}, {1, []float64{0, 0}}} {
		u := resend(t, iv.updates[iv.final-1])
		u.FineMultipliers = []float64{c.fine, c.fine}
		if p, _ := check.Measure(m, u); !slices.Equal(p.FineMultipliers, c.want) {
			t.Errorf("fine parts of %g count as %v", c.fine, p.FineMultipliers)
		}
	}
}
