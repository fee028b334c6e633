package inputs_test

import (
	"reflect"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
)

// Or it would confirm the deletion of a plan that it has yet to read back, and call the plans that it has none.
func TestAStoreThatIsNotCurrentAnswersNothing(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(9, 0, LineOut), nil)
	f.Dispatch(1)
	f.Flush()
	for _, step := range []func(){
		func() { f.Restore(nil); f.Passed(2, 1) },
		func() { f.Expect(f.TakeFiles(inputs.Files{}), inputs.ErrUnsure) },
		func() { f.Restore(f.Vault.Map()) },
		func() { f.CaughtUp() },
	} {
		step()
		_, errHeld := f.Held()
		_, errRead := f.Read(9)
		for _, err := range []error{errHeld, errRead, f.Put(3, 0, LineOut), f.Delete(9, ""), f.Discard()} {
			f.Expect(err, inputs.ErrUnsure)
		}
		f.ExpectLoads(3, false)
	}
	f.Expect(f.Poll(), nil)
	f.ExpectLoads(3, false, 10, 20)
}

func TestAVaultThatCannotBeDecodedIsNotTakenForAnEmptyOne(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, LineOut), nil)
	f.Expect(f.Discard(), inputs.ErrInvalid) // a request with a missing interval must not cancel every plan
	f.Flush()
	f.Vault.Write(vault.Change{Key: "api/1/tides", Value: []byte{0}})
	if f.StartOn(TwoBuses(), f.Rules) == nil {
		t.Fatal("the start passes over a list that it does not know")
	}
	f.ExpectLoads(1, false)
	f.Expect(f.Discard(), nil)
	f.Restart()
	f.ExpectProblem("inputs have been lost")
}

func TestAMisspeltFeedIsAnError(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.StartOn(TwoBuses(), inputs.Rules{Feeds: []string{"outage"}}), inputs.ErrInvalid)
}

func TestNoRequestIsTakenForAnIntervalThatCannotBe(t *testing.T) {
	f := newFixture(t)
	for _, err := range []error{f.Put(grid.MaxID+1, 0, LineOut), f.Put(2, 2, LineOut), f.Delete(0, "")} {
		f.Expect(err, inputs.ErrInvalid)
	}
}

// Once an outage that has ended is pruned, the line looks as if it had been in service all along.
func TestARequestForAPrunedIntervalIsNotTakenForARepeat(t *testing.T) {
	f := withLongHistory(t)
	f.Expect(f.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 1, InService: true}}}), inputs.ErrOpened)
}

func TestPruningKeepsEachSideOfAnOfferARatingAndALimit(t *testing.T) {
	f := newFixture(t)
	for i, changes := range []grid.Inputs{
		{
			Offers: HourlyLimits.Offers, Ratings: []grid.Rating{{Branch: 1, RateA: new(40.0)}},
			Interfaces: []grid.InterfaceLimit{{Interface: 5, MaxMW: new(grid.Bound(9))}},
		},
		{
			Offers: []grid.Offer{{Gen: 1, InService: new(false)}}, Ratings: []grid.Rating{{Branch: 1, RateC: new(60.0)}},
			Interfaces: []grid.InterfaceLimit{{Interface: 5, MinMW: new(grid.Bound(1))}},
		},
		{Offers: []grid.Offer{{Gen: 1, Polynomial: &grid.Polynomial{C1: 7}}}},
	} {
		f.Expect(f.Put(uint64(i+1), 0, changes), nil)
	}
	want, _ := f.Open(3, false)
	f.Dispatch(20)
	f.Restart()
	if got, dated := f.Open(21, false); !reflect.DeepEqual(got, want) || dated != 0 {
		t.Errorf("the bid is %+v with loads of interval %d, and was %+v", got, dated, want)
	}
}

// The region bids on, and each interval is refused.
func TestTheBidOfTheDispatchInForceIsNeverPruned(t *testing.T) {
	f := newFixture(t)
	for n := uint64(1); n <= 12; n++ {
		f.Expect(f.Put(n, 0, Load(1, float64(n))), nil)
		f.Seal(n)
		f.Passed(n, 1)
	}
	f.Restart()
	if data, known := f.Store.Used(1); !known || data.Buses[0].LoadMW != 1 {
		t.Errorf("the operator is shown %+v", data)
	}
}

func TestDeletingWhatWasNeverGivenMakesNoIntervalFresh(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Delete(1, "outages"), nil)
	f.Expect(f.Put(2, 0, grid.Inputs{Outages: LineOut.Outages, Offers: HourlyLimits.Offers}), nil)
	f.Expect(f.Delete(2, "outages"), nil)
	if data, dated := f.Open(2, false); dated != 0 || data.Gens[0].MaxMW != 90 {
		t.Errorf("the bid is %+v, with loads of interval %d", data, dated)
	}
}
