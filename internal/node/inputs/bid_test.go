package inputs_test

import (
	"context"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// dieAfterSealing has a run confirm 12 MW for interval 2, seal that interval after an unconfirmed correction, and die.
func dieAfterSealing(t *testing.T, correctedMW float64) *fixture {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.Flush()
	f.Expect(f.Put(2, 0, Load(1, correctedMW)), nil)
	f.Seal(2)
	f.LoseUnwritten()
	f.Restart()
	return f
}

func TestAnOpeningWritesNothing(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Flush()
	f.Seal(1)
	if changes, _ := f.Unwritten(); changes != nil {
		t.Errorf("the rounds share their line with a write of %v", changes)
	}
}

// Either run's bid may be saved. And a pool that is short of time leaves out a region that discloses two sets of data.
func TestAnEditOfTheRegionsFileChangesNoBidThatHasBeenMade(t *testing.T) {
	for name, before := range map[string]func(*fixture){
		"it was taking part":               func(f *fixture) { f.Dispatch(1); f.Seal(2) },
		"it was absent, and has disclosed": func(f *fixture) { f.Passed(1, 0); f.Seal(2); f.Expect(f.Disclosing(), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f, edited := newFixture(t), TwoBuses()
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			before(f)
			first := f.Commitment(2)
			edited.Buses[1].LoadMW = 25
			for range 2 {
				f.Expect(f.StartOn(edited, f.Rules), nil)
				f.ExpectLoads(2, false, 11, 20)
			}
			f.Passed(2, 2)
			if read, err := f.Read(2); err != nil || read.Opening == nil || read.Opening.Commitment != first || f.Used(2).Buses[1].LoadMW != 20 {
				t.Errorf("the first bid is not the one that is kept: %+v (%v)", read, err)
			}
			f.ExpectLoads(3, false, 11, 25)
		})
	}
}

func TestNoBidIsMadeAgainOnAFileWithOtherEquipmentOrNumbers(t *testing.T) {
	for name, edit := range map[string]func(*grid.Region){
		"a new bus":          func(r *grid.Region) { r.Buses = append(r.Buses, grid.Bus{ID: 9}) },
		"a unit's new place": func(r *grid.Region) { r.Gens[0].Bus = 3 - r.Gens[0].Bus },
	} {
		t.Run(name, func(t *testing.T) {
			f, edited := newFixture(t), TwoBuses()
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Dispatch(1)
			f.Seal(2)
			edited.Buses[1].LoadMW = 25
			edit(edited)
			f.Expect(f.StartOn(edited, f.Rules), nil)
			f.ExpectLoads(2, false, 11, 25)
		})
	}
}

func TestARepeatIsConfirmedOnlyIfTheEarlierRunBidIt(t *testing.T) {
	for correctedMW, want := range map[float64]error{12: nil, 13: inputs.ErrOpened} {
		f := dieAfterSealing(t, correctedMW)
		for range 2 { // the second run's own bid is no proof, even to a third
			f.Expect(f.Put(2, 0, Load(1, 14)), inputs.ErrOpened)
			f.Expect(f.Put(2, 0, Load(1, 12)), inputs.ErrUnsure)
			f.Expect(f.Put(3, 2, Load(1, 15)), nil)
			f.Restart()
		}
		f.Passed(2, 2)
		f.Expect(f.Put(2, 0, Load(1, 12)), want)
		if read, err := f.Read(2); err != nil || read.BidLost != (want != nil) || read.BidLost != (read.Opening == nil) {
			t.Errorf("%g MW were saved, and the operator reads %+v (%v)", correctedMW, read, err)
		}
		f.Expect(f.Put(2, 0, grid.Inputs{}), want)
		if _, known := f.Store.Used(2); known != (want == nil) {
			t.Errorf("%g MW were saved, and the bid counts as known: %t", correctedMW, known)
		}
		f.ExpectLoads(3, false, 15, 20) // nothing that was confirmed is lost
	}
}

// This run cannot bid interval 3, but nobody knows under what config the last one ran.
func TestAChangeForAMissedIntervalDoesNotSlipIntoOneThatIsInDoubt(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	f.Passed(2, 1)
	f.Expect(f.Put(3, 0, HourlyLimits), nil)
	f.Seal(3)
	f.Rules.WaitForInputs = true
	f.Restart()
	f.Expect(f.Put(2, 0, LineOut), inputs.ErrOpened)
	f.Expect(f.Put(3, 0, LineOut), inputs.ErrUnsure)
	f.Expect(f.Delete(3, ""), inputs.ErrUnsure)
	f.Passed(3, 3)
	f.Expect(f.Put(2, 0, LineOut), inputs.ErrOpened)
}

func TestARequestThatOnlyAgreesWithRewrittenFilesIsNotConfirmedForAnOpenedInterval(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Seal(1)
	f.Expect(f.WriteLoads("1,1,50.0\n"), nil)
	f.Expect(f.Put(1, 0, Load(1, 50)), inputs.ErrOpened)
}

func TestAFileThatCameWhileTheAgentWasDownDoesNotChangeItsOpenInterval(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Seal(1)
	f.PlaceFile("loads.csv", "interval,bus,mw\n1,1,50.0\n")
	f.Restart()
	f.ExpectLoads(1, false, 11, 20)
	f.ExpectLoads(2, false, 50, 20)
}

// With no clock, nothing tells the second run that interval 1 has opened.
func TestAnOldFolderOnDemandConfirmsNothingForAnIntervalOfWhoseBidNoHonestPartyHasATrace(t *testing.T) {
	f := newFixture(t)
	f.Clock.NoTimetable.Store(true)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.ExpectLoads(1, true, 11, 20)
	f.LoseUnwritten()
	f.Restart()
	if f.Put(1, 0, Load(1, 12)) == nil {
		t.Error("12 MW is confirmed, though the seal of 11 MW may yet be saved")
	}
}

func TestARequestIsNotConfirmedByAnotherHoldsWrites(t *testing.T) {
	f := newFixture(t)
	err := f.Confirmed(t.Context(), func() error {
		defer f.Restore(f.Vault.Map()) // which drops the write
		return f.Put(1, 0, LineOut)
	})
	f.Expect(err, inputs.ErrUnconfirmed)
}

func TestARequestIsNotConfirmedBeforeItsOwnWriteIs(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, LineOut), nil)
	_, last := f.Unwritten()
	f.Confirm(last)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.Expect(f.Confirmed(ctx, func() error { return f.Put(1, 0, LineOut) }), inputs.ErrUnconfirmed)
	f.Expect(f.Confirmed(ctx, func() error { return f.Delete(9, "") }), inputs.ErrUnconfirmed)
}

// The agent opens interval 1 alone, because its clock is ahead. Its operator puts that right, and restarts it.
func TestAClockThatIsPutRightReopensTheInterval(t *testing.T) {
	f := newFixture(t)
	f.Seal(1)
	f.Clock.Interval.Store(0)
	f.Restart()
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.ExpectLoads(1, false, 11, 20)
}

func TestAnAgentThatHasBeenAwayBidsTheFilesThatCameMeanwhile(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Dispatch(1)
	f.Passed(8, 1)
	f.Clock.Interval.Store(9)
	f.PlaceFile("loads.csv", "interval,bus,mw\n9,1,19\n")
	f.Restart()
	f.ExpectLoads(9, false, 19, 20)
}
