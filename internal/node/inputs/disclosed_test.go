package inputs_test

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// dieAfterDisclosing has a run bid interval 2, and lose its power before the vault hears of that.
func dieAfterDisclosing(f *fixture) {
	f.Seal(2)
	f.Expect(f.Disclosing(), nil)
	f.LoseUnwritten()
	f.Data.PowerLoss(rand.New(rand.NewPCG(1, 1)))
}

// correctLate confirms 12 MW for interval 2, and then takes 13 MW.
func correctLate(f *fixture) {
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.Flush()
	f.NoteVault(f.Vault.Status())
	f.Expect(f.Put(2, 0, Load(1, 13)), nil)
}

// A pool that is short of time would leave the region out for other data.
func TestARunBidsWhatTheLastDisclosedThoughTheVaultNeverHadThat(t *testing.T) {
	for name, before := range map[string]func(*fixture){
		"a change was never confirmed": correctLate,
		"the same on demand":           func(f *fixture) { correctLate(f); f.Clock.NoTimetable.Store(true) },
		"it was absent, and its files have changed": func(f *fixture) {
			f.Expect(f.WriteLoads("2,1,13\n"), nil)
			f.Passed(1, 0)
			f.Flush()
			f.PlaceFile("loads.csv", "interval,bus,mw\n2,1,50.0\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			before(f)
			dieAfterDisclosing(f)
			first := f.Commitment(2)
			for range 2 {
				f.Restart()
				f.ExpectLoads(2, false, 13, 20)
			}
			f.Passed(2, 2)
			if read, err := f.Read(2); err != nil || read.Opening == nil || read.Opening.Commitment != first {
				t.Errorf("the first bid is not the one that is kept: %+v (%v)", read, err)
			}
			f.Expect(f.Put(3, 0, Load(1, 15)), nil)
			f.Clock.Interval.Store(3)
			f.Restart()
			f.ExpectLoads(3, false, 15, 20)
			f.Passed(3, 3)
			f.Expect(f.Put(3, 0, Load(1, 15)), nil) // the file says nothing of this interval
		})
	}
}

// The vault never had the outage, so to take it back would seem to change nothing.
func TestNoRequestIsConfirmedThatARecalledBidContradicts(t *testing.T) {
	for lost, want := range map[bool]error{false: nil, true: inputs.ErrOpened} {
		f := newFixture(t)
		f.Dispatch(1)
		f.Expect(f.Put(2, 0, Load(1, 12)), nil)
		if f.Flush(); lost {
			f.Expect(f.Put(2, 0, LineOut), nil)
		}
		dieAfterDisclosing(f)
		f.Restart()
		f.Passed(2, 2)
		f.Expect(f.Put(2, 0, grid.Inputs{Outages: []grid.Outage{}}), want)
	}
}

// The interval waits for the request again, which a recalled bid would have turned away.
func TestARequestOnDemandCanBeRepeatedAfterItWasDisclosedAndLost(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	f.Flush()
	f.Clock.NoTimetable.Store(true)
	f.Expect(f.Put(2, 0, Load(1, 13)), nil)
	dieAfterDisclosing(f)
	f.Clock.Interval.Store(0)
	f.Restart()
	f.Expect(f.Put(2, 0, Load(1, 13)), inputs.ErrUnsure)
	f.ExpectLoads(2, true, 13, 20)
	f.Passed(2, 2)
	f.Expect(f.Put(2, 0, Load(1, 13)), nil)
}

func TestNoBidIsRecalledFromADamagedFile(t *testing.T) {
	f := newFixture(t)
	correctLate(f)
	dieAfterDisclosing(f)
	file, err := f.Data.Open("inputs-disclosed")
	f.Expect(err, nil)
	defer file.Close()
	_, err = file.WriteAt([]byte{1}, 1) // the date of its loads
	f.Expect(err, nil)
	f.Restart()
	f.ExpectLoads(2, false, 12, 20)
}

func TestNoRecalledBidSpeaksForEquipmentThatWasTakenOver(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.runTo(2)
	a.enrol(0, changed(plant))
	a.Flush()
	a.Expect(a.Put(2, 0, plantsNeeds), nil)
	dieAfterDisclosing(a.fixture)
	a.Restart()
	a.ExpectAwaited("loads", "offers")
}

// The whole pool has restarted, so the second run may confirm other figures. It dies too, before it has disclosed them.
func TestNoRecalledBidOverridesWhatALaterRunConfirmed(t *testing.T) {
	for name, elsewhere := range map[string]bool{"on the same disk": false, "at another site": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Dispatch(1)
			f.Flush()
			f.Clock.NoTimetable.Store(true)
			f.Expect(f.Put(2, 0, Load(1, 13)), nil)
			dieAfterDisclosing(f)
			f.Clock.Interval.Store(0)
			first := f.Data
			if elsewhere {
				f.Data = disktest.New()
			}
			f.Restart()
			f.Contest(0)
			f.Expect(f.Put(2, 0, Load(1, 14)), nil)
			f.Data = first
			f.Restart()
			f.ExpectLoads(2, true, 14, 20)
		})
	}
}

func TestNoDeletionIsConfirmedThatARecalledBidContradicts(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	f.Flush()
	f.Expect(f.Put(2, 0, LineOut), nil)
	dieAfterDisclosing(f)
	f.Restart()
	f.Expect(f.Delete(2, "outages"), inputs.ErrOpened)
	f.Expect(f.Delete(3, "outages"), nil)
}

func TestNoBidIsRecalledThatIsPastOrThatTheVaultHas(t *testing.T) {
	f := newFixture(t)
	correctLate(f)
	f.Seal(2)
	f.Expect(f.Disclosing(), nil)
	f.Restart()
	f.Expect(f.Put(2, 0, Load(1, 13)), nil) // a recalled bid would be in doubt

	f = newFixture(t)
	correctLate(f)
	f.Seal(2)
	f.Expect(f.Disclosing(), nil)
	f.Passed(2, 2)
	f.Expect(f.Put(3, 0, Load(1, 15)), nil)
	f.Clock.Interval.Store(3)
	f.Restart()
	f.Dispatch(3)
	f.Expect(f.Put(3, 0, Load(1, 15)), nil)
}
