package inputs_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

var (
	aStore   = grid.StoreSetting{Gen: 1, MinMWh: new(10.0), MaxMWh: new(50.0), Charge: new(0.9), Discharge: new(0.8)}
	aWorth   = []grid.Worth{{Gen: 1, Points: []grid.WorthPoint{{MWh: 10, Price: 80}, {MWh: 50}}}}
	aReading = []grid.Reading{{Gen: 1, MWh: 25}}
)

func storing(s grid.StoreSetting) grid.Inputs { return grid.Inputs{Stores: []grid.StoreSetting{s}} }

func expectWarning(a *Agent, words string) {
	a.Helper()
	if all := a.Warnings().All(); !slices.ContainsFunc(all, func(w string) bool { return strings.Contains(w, words) }) {
		a.Errorf("no warning says %q: %q", words, all)
	}
}

func TestAStoreOutlastsPruningAndARestartButItsReadingDoesNot(t *testing.T) {
	a := New(t)
	a.Expect(a.Put(1, 0, grid.Inputs{Stores: []grid.StoreSetting{aStore}, Worth: aWorth, Energy: aReading}), nil)
	a.Expect(a.Put(2, 0, storing(grid.StoreSetting{Gen: 1, MaxMWh: new(40.0)})), nil)
	for n := uint64(1); n <= 3*inputs.KeptWhole; n++ {
		a.Expect(a.Put(n, 0, Load(1, 11)), nil)
		a.Dispatch(n)
	}
	a.Restart()
	want := grid.Store{StoreSetting: aStore, Worth: aWorth[0].Points}
	want.MaxMWh = new(40.0)
	if data, _ := a.Open(3*inputs.KeptWhole+1, false); data == nil || !reflect.DeepEqual(data.Stores, []grid.Store{want}) {
		t.Errorf("it is bid as %+v", data)
	}
	if first, err := a.Read(1); err != nil || !slices.Equal(first.InForce.Energy, aReading) {
		t.Errorf("interval 1 reads back as %+v: %v", first, err)
	}
}

func TestNoChangeMayLeaveAStoresFiguresAtOdds(t *testing.T) {
	a := New(t)
	a.Expect(a.Put(5, 0, grid.Inputs{Energy: aReading}), inputs.ErrInvalid)
	a.Expect(a.Put(3, 0, storing(grid.StoreSetting{Gen: 1, MaxMWh: new(9.0)})), inputs.ErrInvalid)
	a.Expect(a.WriteFile("stores.csv", "interval,gen,min_mwh,max_mwh,charge,discharge\n3,1,10,50,0.9,0.8\n"), nil)
	a.Expect(a.Put(2, 0, grid.Inputs{Worth: aWorth}), inputs.ErrInvalid)
	a.Expect(a.Put(5, 0, grid.Inputs{Energy: aReading}), nil)
	a.Expect(a.Put(9, 0, storing(grid.StoreSetting{Gen: 1, MinMWh: new(30.0)})), nil)
	a.Expect(a.Put(4, 0, storing(grid.StoreSetting{Gen: 1, MaxMWh: new(20.0)})), inputs.ErrInvalid) // from interval 9
	a.Expect(a.Put(1, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MinMW: 5, MaxMW: 9}}}}), inputs.ErrInvalid)
	a.Expect(a.WriteFile("stores.csv", "interval,gen,min_mwh,max_mwh,charge,discharge\n"), inputs.ErrInvalid)

	a = New(t)
	a.Expect(a.Put(3, 0, storing(aStore)), nil)
	a.Expect(a.Put(5, 0, grid.Inputs{Energy: aReading}), nil)
	a.Expect(a.Delete(3, "stores"), inputs.ErrInvalid)
}

func TestAFaultThatAnAmendmentBringsKeepsOutNoOtherInput(t *testing.T) {
	a := New(t)
	a.Expect(a.Put(1, 0, storing(aStore)), nil)
	expectWarning(a, "generator 1 is a store with no known energy")
	terms := TermsOf(TwoBuses(), 0)
	terms.NoStores = errors.New("there is no ramp_minutes")
	a.Amend(inputs.Outlook{Present: terms})
	a.Expect(a.Put(1, 0, grid.Inputs{Offers: HourlyLimits.Offers, Energy: aReading}), nil)
	a.Expect(a.WriteLoads("1,1,11\n"), nil)
	a.ExpectLoads(1, false, 11, 20)
	expectWarning(a, "a store is bid at 0 MW: generator 1: there is no ramp_minutes")

	a = New(t)
	a.Amend(inputs.Outlook{Present: terms})
	a.Expect(a.Put(1, 0, storing(aStore)), inputs.ErrInvalid)
}

func TestAfterALossOnlyARegionWithAStoreAwaitsItsLists(t *testing.T) {
	a := New(t)
	a.Expect(a.Put(1, 0, grid.Inputs{Stores: []grid.StoreSetting{aStore}, Energy: aReading}), nil)
	a.Dispatch(1)
	a.Flush()
	a.Vault = new(Vault)
	a.Restart()
	without := a.Status().Awaited
	a.NoteEnergies([]int{1})
	a.ExpectAwaited(append(without, "stores", "worth")...)
	expectWarning(a, "generator 1 is a store in the dispatch in force, but no input says so")
}

func TestOnlyFourFiguresOfZeroEndAStore(t *testing.T) {
	a, zero := New(t), new(0.0)
	a.Expect(a.Put(1, 0, grid.Inputs{Stores: []grid.StoreSetting{aStore}, Worth: aWorth, Energy: aReading}), nil)
	a.Expect(a.Put(2, 0, storing(grid.StoreSetting{Gen: 1, Charge: zero})), inputs.ErrInvalid)
	a.Expect(a.WriteFile("stores.csv", "interval,gen,min_mwh,max_mwh,charge,discharge\n2,1,0,0,0,0\n"), nil)
	a.Expect(a.Put(3, 0, grid.Inputs{Energy: aReading}), inputs.ErrInvalid)
	a.Expect(a.Put(3, 0, storing(grid.StoreSetting{Gen: 1, MaxMWh: new(40.0)})), inputs.ErrInvalid)
	a.Expect(a.Put(3, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MinMW: 5, MaxMW: 9}}}}), nil)
	a.Dispatch(1)
	a.NoteEnergies([]int{1})
	if data, _ := a.Open(2, false); data == nil || !data.Store(1).Ends() {
		t.Errorf("it is bid as %+v", data)
	}
	if all := a.Warnings().All(); slices.ContainsFunc(all, func(w string) bool { return strings.Contains(w, "store") }) {
		t.Errorf("the warnings are %q", all)
	}
}
