package inputs_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestInputsThatWereTakenBackDoNotMakeAnIntervalFresh(t *testing.T) {
	f := newFixture(t)
	for n := range uint64(3) {
		f.Expect(f.Put(n+1, 0, Load(1, float64(n))), nil)
	}
	f.Expect(f.Delete(2, "loads"), nil)
	f.Expect(f.Delete(3, ""), nil)
	f.Restart()
	if data, dated := f.Open(3, false); dated != 1 || data.Buses[0].LoadMW != 0 {
		t.Errorf("interval 3 has %v, from interval %d", data.Buses, dated)
	}
	f.Expect(f.Delete(1, "loads"), inputs.ErrOpened)
}

// The store forgets what is overruled. One rating or limit overrules only half of an earlier entry.
func TestEachRatingAndLimitStaysUntilItIsReplaced(t *testing.T) {
	f, random, want := newFixture(t), rand.New(rand.NewPCG(1, 1)), TwoBuses()
	for n := uint64(1); n <= 200; n++ {
		rating, limit := grid.Rating{Branch: 1, RateA: new(float64(n))}, grid.InterfaceLimit{Interface: 5, MaxMW: new(grid.Bound(n))}
		if random.IntN(20) == 0 {
			rating.RateC, limit.MinMW = rating.RateA, new(-grid.NoBound())
		}
		in := grid.Inputs{Ratings: []grid.Rating{rating}, Interfaces: []grid.InterfaceLimit{limit}}
		f.Expect(f.Put(n, 0, in), nil)
		if n%50 == 0 {
			f.Restart()
		}
		want, _ = want.With(in)
		if got, _ := f.Open(n, true); !reflect.DeepEqual(got, want) {
			t.Fatalf("interval %d has %+v, want %+v", n, got, want)
		}
	}
	if kept := f.KeptIntervals(); kept > inputs.KeptWhole+4 {
		t.Errorf("%d entries are kept", kept)
	}
}

// The store forgets what such inputs overruled, so to take them back would bring back the base case.
func TestInputsForAnIntervalThatPassedWithoutTheRegionCannotBeTakenBack(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, LineOut), nil)
	f.Expect(f.Put(2, 0, LineOut), nil)
	f.Passed(10, 0)
	f.Expect(f.Put(11, 0, grid.Inputs{}), nil)
	err := f.Delete(2, "outages")
	if data, _ := f.Open(11, false); data.Lines[0].InService {
		t.Errorf("the outage from interval 1 is gone, after %v", err)
	}
}
