package grid_test

import (
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

func TestInputsChangeOnlyTheCopy(t *testing.T) {
	var in grid.Inputs
	err := json.Unmarshal([]byte(`{"loads": [{"bus": 30, "mw": 1}, {"bus": 30, "mw": -4}],
		"offers": [{"gen": 1, "pmin": 1, "pmax": 2, "c2": 3, "c1": 4}],
		"outages": [{"branch": 1, "status": false}, {"branch": 2, "status": 0}]}`), &in)
	if err != nil {
		t.Fatal(err)
	}
	base, want := twoRegions(t)[0], twoRegions(t)[0]
	got, err := base.With(in)
	if err != nil || !reflect.DeepEqual(base, want) {
		t.Fatalf("the base is now %+v (%v)", base, err)
	}
	want.Buses[1].LoadMW, want.Lines[0].InService, want.Ties[0].InService = -4, false, false
	want.Gens[0] = grid.Gen{ID: 1, Bus: 30, InService: true, MinMW: 1, MaxMW: 2, C2: 3, C1: 4, C0: 5}
	want.Given.Outages = []grid.Outage{{Branch: 1}, {Branch: 2}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestAnOutageWithoutAStatusSwitchesNothing(t *testing.T) {
	for _, text := range []string{`{"branch": 1}`, `{"branch": 1, "status": 2}`, `{"branch": 1, "in_service": true}`} {
		if json.Unmarshal([]byte(text), new(grid.Outage)) == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

func TestAnOfferDoesNotReviveAGenerator(t *testing.T) {
	r, err := twoRegions(t)[1].With(grid.Inputs{Offers: []grid.Offer{{Gen: 2, Limits: &grid.Limits{MaxMW: 50}}}})
	if err != nil || r.Gens[0].InService {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestBadInputsAreRefusedWithTheReason(t *testing.T) {
	base := twoRegions(t)[0]
	for want, in := range map[string]grid.Inputs{
		"has no bus 20":      {Loads: []grid.Load{{Bus: 20}}},
		"the load is NaN":    {Loads: []grid.Load{{Bus: 10, MW: math.NaN()}}},
		"the load is 1e+30":  {Loads: []grid.Load{{Bus: 10, MW: 1e30}}},
		"has no generator 2": {Offers: []grid.Offer{{Gen: 2, Limits: &grid.Limits{}}}},
		"pmin 1 is above":    {Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MinMW: 1}}}},
		"concave":            {Offers: []grid.Offer{{Gen: 1, Polynomial: &grid.Polynomial{C2: -1e-9}}}},
		"c1 is -Inf":         {Offers: []grid.Offer{{Gen: 1, Polynomial: &grid.Polynomial{C1: math.Inf(-1)}}}},
		"has no branch 4":    {Outages: []grid.Outage{{Branch: 4}}},
	} {
		if _, err := base.With(in); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAMisshapenRegionIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*grid.Region){
		"numbered from 1":        func(r *grid.Region) { r.ID = 0 },
		"has no bus":             func(r *grid.Region) { r.Buses = nil },
		"numbers must rise":      func(r *grid.Region) { r.Ties[1].ID = 2 },
		"not in the region":      func(r *grid.Region) { r.Gens[0].Bus = 20 },
		"listed as a line":       func(r *grid.Region) { r.Lines[0].To = 20 },
		"listed as a tie":        func(r *grid.Region) { r.Ties[0].To = 30 },
		"must be another region": func(r *grid.Region) { r.Ties[0].Neighbour = 1 },
		"both a line and a tie":  func(r *grid.Region) { r.Ties[0].ID = 1 },
	} {
		r := twoRegions(t)[0]
		spoil(r)
		if err := r.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func twoRegions(t *testing.T) []*grid.Region {
	t.Helper()
	c, err := casefile.ParseCase("case.m", []byte(gridtest.FourBuses))
	if err != nil {
		t.Fatal(err)
	}
	return c.Split(map[int]int{10: 1, 30: 1, 20: 5, 40: 5})
}
