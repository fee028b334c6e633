package inputs_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestConfirmedInputsSurviveAPowerLoss(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(3, 1, Load(2, 23)), nil)
	f.Restart()
	f.ExpectLoads(2, false, 11, 20)
	f.ExpectLoads(3, true, 11, 23)
}

func TestExactInputsAreWaitedFor(t *testing.T) {
	f := newFixture(t)
	f.ExpectLoads(1, true)
	f.Expect(f.Put(1, 0, grid.Inputs{}), nil)
	f.ExpectLoads(1, true, 10, 20)
	f.ExpectLoads(2, true)
	f.Expect(f.WriteLoads("3,1,13\n"), nil)
	f.ExpectLoads(2, true, 10, 20)
	f.ExpectLoads(3, true, 13, 20)
	f.ExpectLoads(4, true)
}

func TestAnOpenIntervalKeepsItsData(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(2, 0, Load(1, 99)), nil)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.ExpectLoads(2, false, 12, 20)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.Expect(f.Put(2, 0, Load(1, 13)), inputs.ErrOpened)
	f.Expect(f.Put(1, 0, Load(2, 13)), inputs.ErrOpened)
	f.Expect(f.WriteLoads("1,2,21\n"), nil)
	f.ExpectLoads(2, false, 12, 20)
	f.ExpectLoads(3, false, 12, 21)

	f.Restart()
	f.Passed(2, 2)
	f.Expect(f.Put(2, 0, Load(1, 13)), inputs.ErrOpened)
}

func TestInputsDateFromWhenTheOperatorLastSpoke(t *testing.T) {
	f := newFixture(t)
	expect := func(interval, want uint64) {
		t.Helper()
		if _, dated := f.Open(interval, false); dated != want {
			t.Errorf("interval %d's inputs date from %d, not %d", interval, dated, want)
		}
	}
	expect(1, 0)
	f.Expect(f.Put(2, 0, Load(1, 11)), nil)
	f.Expect(f.Put(900, 0, Load(1, 99)), nil)
	expect(2, 2)
	expect(3, 2)
	f.Expect(f.Put(3, 0, grid.Inputs{}), inputs.ErrOpened) // too late for interval 3
	expect(3, 2)
	f.Expect(f.Put(4, 0, grid.Inputs{}), nil)
	expect(4, 4)
	expect(20, 4)
	f.Expect(f.Put(901, 0, grid.Inputs{}), nil) // which prunes the past
	f.Restart()
	expect(21, 4)

	if err := os.WriteFile(filepath.Join(f.Folder, "loads.csv"), []byte("interval,bus,mw\n22,1,12\n800,1,13\nend\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	f.Restart()
	expect(22, 22)
	expect(23, 22)
}

func TestStorageIsBoundedAndForgetsNothingInForce(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	f.Expect(f.WriteLoads("150,1,7\n"), nil)
	wantMW := []float64{10, 20}
	for n := uint64(1); n <= 300; n++ {
		if n == 150 {
			wantMW[0] = 7
		}
		bus := 1 + min(random.IntN(20), 1) // bus 1 seldom changes
		wantMW[bus-1] = float64(n)
		f.Expect(f.Put(n, n-1, Load(bus, float64(n))), nil)
		if n%50 == 0 {
			f.Restart()
		}
		f.ExpectLoads(n, true, wantMW...)
	}
	if kept := f.KeptIntervals(); kept > inputs.KeptWhole+4 {
		t.Fatalf("%d entries are kept", kept)
	}
}

func TestALongAbsenceIsNotTakenForALossOfInputs(t *testing.T) {
	f := newFixture(t)
	for n := uint64(1); n <= 20; n++ {
		f.Expect(f.Put(n, n-1, grid.Inputs{}), nil)
		if n <= 2 {
			f.Seal(n) // as it must have, to be in those dispatches
		}
		f.Passed(n, min(n, 2))
	}
	f.ExpectLoads(21, false, 10, 20)
}

func TestAnIntervalThatWasOpenedEarlyTakesInputsAgain(t *testing.T) {
	f := newFixture(t)
	f.ExpectLoads(1, false, 10, 20)
	f.Clock.Interval.Store(0)
	f.Release(1)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.ExpectLoads(1, false, 11, 20)
}
