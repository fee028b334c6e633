package model

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// wild is beyond every bound on a figure.
const wild = 1e300

// oneTie is the equivalent of region 1 or 2, which a single tie joins.
func oneTie(region int) Equivalent {
	tie := grid.Tie{Branch: grid.Branch{ID: 5, From: 1, To: 2, InService: true, MWPerRad: 100}, Neighbour: 3 - region}
	return Equivalent{Region: region, Buses: []int{region}, Ties: []grid.Tie{tie}}
}

func zeroBack() *TakeBack {
	return &TakeBack{Angles: []float64{0}, Prices: []float64{0}, TieShadows: []float64{0}}
}

func saneBoundary(region int) *Boundary {
	e := oneTie(region)
	return &Boundary{
		Region: region, Buses: e.Buses, Ties: e.Ties, Angles: []float64{0}, Prices: []float64{30}, TieShadows: []float64{0},
		Ratings: Ratings{Ties: []Rating{{}}},
	}
}

// eachIsInvalid sees that a value is valid as it is made, and is not once it has been spoiled in any one way.
func eachIsInvalid[T any](t *testing.T, sane func() *T, validate func(*T) error, spoilers map[string]func(*T)) {
	t.Helper()
	if err := validate(sane()); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range spoilers {
		v := sane()
		if spoil(v); validate(v) == nil {
			t.Errorf("it is valid with %s", name)
		}
	}
}

func TestHostileBoundaryValuesAreInvalid(t *testing.T) {
	sane := func() *Boundary {
		b := saneBoundary(1)
		b.Ratings.Interfaces, b.InterfaceLinesMW = make([]grid.LimitedInterface, 1), []float64{0}
		b.Ratings.Interfaces[0].ID, b.Ratings.Interfaces[0].Branches = 1, []int{5}
		return b
	}
	eachIsInvalid(t, sane, (*Boundary).ValidateBorder, map[string]func(*Boundary){
		"no angle":                      func(b *Boundary) { b.Angles = nil },
		"no price":                      func(b *Boundary) { b.Prices = nil },
		"a wild angle":                  func(b *Boundary) { b.Angles[0] = wild },
		"a wild price":                  func(b *Boundary) { b.Prices[0] = wild },
		"no flow for its interface":     func(b *Boundary) { b.InterfaceLinesMW = nil },
		"a wild flow for its interface": func(b *Boundary) { b.InterfaceLinesMW[0] = wild },
		"two supplies at one tie":       func(b *Boundary) { b.Ratings.Supplies = make(Supplies, 2) },
		"a negative relaxation":         func(b *Boundary) { b.RelaxationMW = -1e-6 },
	})
}

func TestAHostileSliceIsInvalid(t *testing.T) {
	sane := func() *Slice {
		s := &Slice{Prices: []float64{30}, Angles: []float64{0}, TieShadows: []float64{0}, TakenMW: []float64{0}, BackMW: []float64{0}}
		s.Back, s.SlopeScale = zeroBack(), 1
		return s
	}
	validate := func(s *Slice) error { return s.Validate(new(oneTie(1)), 0, 1) }
	eachIsInvalid(t, sane, validate, map[string]func(*Slice){
		"no price":                    func(s *Slice) { s.Prices = nil },
		"no angle":                    func(s *Slice) { s.Angles = nil },
		"a wild price":                func(s *Slice) { s.Prices[0] = wild },
		"a wild angle":                func(s *Slice) { s.Angles[0] = wild },
		"a schedule in a round":       func(s *Slice) { s.Schedule, s.Back, s.BackMW = new(Schedule), nil, nil },
		"a take-back with no angle":   func(s *Slice) { s.Back.Angles = nil },
		"nothing taken back of a bid": func(s *Slice) { s.BackMW = nil },
		"a wild amount taken back":    func(s *Slice) { s.BackMW[0] = wild },
	})
}

func TestAHostilePricedSumIsInvalid(t *testing.T) {
	sane := func() *Pricing {
		rating := Sum{Kind: RatingSum, Group: 5, Case: 1, Parts: []Part{{Branch: 5, Weight: 1}}}
		return &Pricing{Sums: []PricedSum{{Sum: rating, Shadow: 1, Back: &SumBack{PartsMW: []float64{0}}}}}
	}
	eachIsInvalid(t, sane, (*Pricing).ValidateRanges, map[string]func(*Pricing){
		"a rating of two flows": func(p *Pricing) {
			p.Sums[0].Parts, p.Sums[0].Back = append(p.Sums[0].Parts, Part{Branch: 6, Weight: 1}), nil
		},
		"a wild meter beside a take-back": func(p *Pricing) { p.Meters = []Meter{{Branch: 5, FlowMW: wild}} },
		"nothing taken back of its part":  func(p *Pricing) { p.Sums[0].Back.PartsMW = nil },
		"a wild price taken back":         func(p *Pricing) { p.Sums[0].Back.Shadow = wild },
		"a wild flow taken back":          func(p *Pricing) { p.Sums[0].Back.PartsMW[0] = wild },
	})
}

func TestAStandInWithHostileAnglesIsInvalid(t *testing.T) {
	sane := func() *StandIn {
		s := &StandIn{Frozen: Frozen{Equivalent: oneTie(1)}}
		s.InjectionsMW, s.Angles, s.Ratings.Ties = []float64{0}, []float64{0}, []Rating{{}}
		return s
	}
	eachIsInvalid(t, sane, (*StandIn).Validate, map[string]func(*StandIn){
		"no angle":     func(s *StandIn) { s.Angles = nil },
		"a wild angle": func(s *StandIn) { s.Angles[0] = wild },
		"a wild award": func(s *StandIn) { s.Awards = Awards{{1, 1, wild}} },
	})
}

func TestBoundaryValuesAreForOneEquivalentAndOneTakeBack(t *testing.T) {
	b, e := saneBoundary(1), oneTie(1)
	s := &Slice{Angles: b.Angles, Prices: b.Prices, TieShadows: b.TieShadows}
	if !b.IsOf(&e) || !b.Repeats(s) {
		t.Fatal("they are not even for their own")
	}
	if e.Buses = []int{1, 7}; b.IsOf(&e) {
		t.Error("they pass for an equivalent with another bus")
	}
	if s.Back = zeroBack(); b.Repeats(s) {
		t.Error("they repeat a slice without its take-back")
	}
	if s.Back, s.Tallies = nil, make(Tallies, 1); b.Repeats(s) {
		t.Error("they repeat a slice without its tallies")
	}
	if s.Tallies, s.Cuts = nil, (Cuts{1}); b.Repeats(s) {
		t.Error("they repeat a slice without its cuts")
	}
}

// The error says who is at fault, so a later complaint about the same tie must not replace the first.
func TestEndsThatDescribeATieDifferentlyAreBlamedForThat(t *testing.T) {
	near, far := saneBoundary(1), saneBoundary(2)
	far.Ties[0].MWPerRad *= 2
	far.Back, far.TieShadows[0] = zeroBack(), 1
	if _, _, _, err := near.AcrossTie(0, map[int]*Boundary{2: far}); err == nil || !strings.Contains(err.Error(), "describe tie 5 differently") {
		t.Errorf("the error is %v", err)
	}
}

func TestMalformedOwnPricesAreRejected(t *testing.T) {
	eachIsRejected(t, func() *Outputs { return &Outputs{OwnPrices: []OwnPrice{{1, 20}, {2, 30}}} }, (*Outputs).Validate,
		func(o *Outputs) { o.OwnPrices[1].Gen = 1 },
		func(o *Outputs) { o.OwnPrices[1].LMP += 1e-8 },
	)
}
