package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// newSpeaker has had interval 1 saved, with the loads 10 and 20.
func newSpeaker(t *testing.T) *fixture {
	f := newFixture(t)
	f.NoteRole(true, false)
	f.Dispatch(1)
	return f
}

// follow leaves the vault with all that the store has written, as the other copy would have.
func (f *fixture) follow() {
	f.Flush()
	f.Restore(nil)
	f.NoteRole(true, true)
}

func (f *fixture) hold(interval, after uint64, changes grid.Inputs) {
	f.Expect(f.PutOrHold(interval, after, changes, func() bool { return true }), inputs.ErrHeld)
}

func (f *fixture) speak() {
	f.NoteRole(true, false)
	f.Restore(f.Vault.Map())
	f.CaughtUp()
	f.Expect(f.TakeFiles(inputs.Files{}), nil)
}

func TestAHeldFeedFillsOnlyWhatTheVaultLacks(t *testing.T) {
	f := newSpeaker(t)
	f.Expect(f.Put(3, 0, Load(1, 33)), nil)
	f.follow()
	f.hold(2, 0, Load(1, 11))
	f.hold(2, 0, Load(1, 12))
	f.hold(3, 2, grid.Inputs{Loads: Load(1, 13).Loads, Outages: LineOut.Outages})
	f.hold(4, 3, Load(1, 14))
	f.Expect(f.Delete(4, "loads"), inputs.ErrHeld)
	f.speak()
	f.ExpectLoads(2, false, 12, 20)
	f.ExpectLoads(3, false, 33, 20)
	f.ExpectLoads(4, false, 33, 20)
	if read, err := f.Read(3); err != nil || len(read.InForce.Outages) != 1 {
		t.Errorf("the outage is not filled in: %+v, %v", read, err)
	}
}

func TestAHeldRequestDoesNotUndoAConfirmedDeletion(t *testing.T) {
	for _, list := range []string{"", "loads"} {
		for _, wasGiven := range []bool{true, false} {
			f := newSpeaker(t)
			if wasGiven {
				f.Expect(f.Put(2, 0, Load(1, 12)), nil)
			}
			f.Expect(f.Delete(2, list), nil)
			f.follow()
			f.hold(2, 0, Load(1, 12))
			f.speak()
			if data, dated := f.Open(2, false); data.Buses[0].LoadMW != 10 || dated == 2 {
				t.Errorf("%q, %v: it bids %g MW, dated %d", list, wasGiven, data.Buses[0].LoadMW, dated)
			}
		}
	}
}

func TestAHeldRequestNeedsItsTokenAndWhatItBuildsOn(t *testing.T) {
	f := newSpeaker(t)
	f.follow()
	f.Expect(f.PutOrHold(2, 0, Load(1, 12), func() bool { return false }), inputs.ErrHeld)
	f.hold(3, 2, Load(2, 23))
	f.speak()
	f.ExpectLoads(3, false, 10, 20)
	if away := f.Intake().TurnedAway; len(away) != 1 || away[0].Interval != 3 {
		t.Errorf("the operator is told %+v", away)
	}
}

func TestAHeldFeedChangesNoBidThatTheOldSpeakerMayHaveSealed(t *testing.T) {
	for waits, wantMW := range map[bool]float64{false: 10, true: 12} {
		f := newSpeaker(t)
		f.follow()
		f.Obey(folder.BidSettings{WaitForInputs: waits})
		f.hold(2, 0, Load(1, 12))
		f.NoteIntent(2)
		f.speak()
		f.ExpectLoads(2, false, wantMW, 20)
	}
}

func TestAFollowerHoldsOnlySoMuch(t *testing.T) {
	f := newSpeaker(t)
	f.follow()
	for interval, want := range map[uint64]error{0: inputs.ErrInvalid, 1: inputs.ErrOpened, 289: inputs.ErrHeld, 291: inputs.ErrTooMany} {
		f.Expect(f.PutOrHold(interval, 0, LineOut, nil), want)
	}
	f.Expect(f.PutOrHold(2, 0, Load(99, 1), nil), inputs.ErrInvalid)
}

func TestAFollowerWhoseFeedHasStoppedIsNotReady(t *testing.T) {
	f := newSpeaker(t)
	f.follow()
	f.Obey(folder.BidSettings{WaitForInputs: true})
	f.hold(2, 0, Load(1, 12))
	f.Passed(2, 1)
	if !f.Fed(2) || f.Fed(3) || f.WhyNotReady() != "" {
		t.Fatal(f.Fed(2), f.Fed(3), f.WhyNotReady())
	}
	f.Passed(3, 1)
	if f.WhyNotReady() == "" {
		t.Error("it is ready, though it has missed an interval")
	}
}
