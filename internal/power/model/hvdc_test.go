package model

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestMalformedLinksAreNotValid(t *testing.T) {
	valid := func() *Boundary {
		l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 10}.Between(1, 2)
		f := LinkFlow{Link: l, TakenMW: []float64{5}}
		return &Boundary{Region: 1, Buses: []int{1}, Angles: []float64{0}, Prices: []float64{0},
			Ratings: Ratings{HVDC: []grid.Link{l}}, HVDC: HVDC{f}, HeldHVDC: LinksMW{f.Published()}}
	}
	if err := valid().Validate(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*Boundary){
		"a link that is not stated":  func(b *Boundary) { b.HVDC[0].C1 = 1 },
		"an end off the boundary":    func(b *Boundary) { b.Buses[0] = 3 },
		"stated limits that cross":   func(b *Boundary) { b.Ratings.HVDC[0].MinMW = 11 },
		"joined limits that cross":   func(b *Boundary) { b.HVDC[0].MinMW, b.HVDC[0].TakenMW = 11, nil },
		"a relief that crosses":      func(b *Boundary) { b.HVDC[0].Reliefs[0].LowMW = 1 },
		"an endless relief":          func(b *Boundary) { b.HVDC[0].Reliefs[0].Price = math.Inf(1) },
		"an endless amount":          func(b *Boundary) { b.HVDC[0].TakenMW[0] = math.NaN() },
		"an amount too many":         func(b *Boundary) { b.HVDC[0].TakenMW = []float64{1, 1} },
		"a take-back from nowhere":   func(b *Boundary) { b.HVDC[0].BackMW = []float64{0} },
		"another link that is held":  func(b *Boundary) { b.HeldHVDC[0].Link++ },
		"a held link that is absurd": func(b *Boundary) { b.HeldHVDC[0].MW = 2 * MaxMW },
	} {
		b := valid()
		spoil(b)
		if b.Validate() == nil {
			t.Errorf("%s is valid", name)
		}
	}
	b := valid()
	s := Slice{Prices: b.Prices, Angles: b.Angles, HVDC: HVDC{{Link: b.HVDC[0].Link}}, Signals: Signals{SlopeScale: 1}}
	if s.Validate(&Equivalent{Region: 1, Buses: b.Buses}, 0, 0) == nil {
		t.Error("a slice need not say what it takes of a link")
	}
	if slices.Repeat(b.HeldHVDC, 2).Validate() == nil {
		t.Error("a link may be listed twice")
	}
	if b.HVDC.Validate(1, b.Buses, true) == nil {
		t.Error("a take-back need not say what it moves on a link")
	}
	report := Report{BaseMW: []float64{0}, SlopeScale: 1, Ratings: b.Ratings}
	if report.ValidateShape(&Equivalent{Region: 1, Buses: b.Buses}) != nil || report.ValidateShape(&Equivalent{Region: 1, Buses: []int{3}}) == nil {
		t.Error("a report's links need not end at its boundary")
	}
}

func TestAStandInsLinksCountInThePowerThatCrossesIt(t *testing.T) {
	for mw, safe := range map[float64]bool{1e3: true, -1e7: false} {
		s := &StandIn{Frozen: Frozen{HVDC: LinksMW{{MW: mw}}}}
		if err := (Gains{RadPerMW: 10}).CheckStandIn(s); (err == nil) != safe {
			t.Errorf("a link of %g MW gives %v", mw, err)
		}
	}
}
