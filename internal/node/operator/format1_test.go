package operator

import (
	"encoding/json"
	"testing"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/signed"
)

// leftByFormat1 has the store of an agent that last bid in interval 5, with the loads of interval 2, and has an outage planned for 7.
func leftByFormat1(t *testing.T) *fixture {
	f := newFixture(t)
	encode := func(v any) []byte {
		encoded, err := json.Marshal(v)
		f.expect(err, nil)
		return encoded
	}
	f.expect(f.store.Write([]disk.Change{
		{Key: progressKey, Value: []byte(`{"bid":2,"lost":false}`)},
		{Key: givenPrefix + "2", Value: encode(load(1, 12))},
		{Key: givenPrefix + "7", Value: encode(lineOut)},
	}), nil)
	f.restart()
	f.expect(f.Inherit(6), nil)
	return f
}

func TestAWholeDiskOfFormat1IsNotTakenForAnOldOne(t *testing.T) {
	for covered := uint64(5); covered <= 6; covered++ { // the agent may have sealed an interval whose outcome it never learned
		f := leftByFormat1(t)
		f.restart() // its data folder is of format 2 by now
		f.Passed(6, covered, 2)
		f.expectLoads(7, false, 12, 20)
		if _, dated := f.Open(7, false); dated != 2 {
			t.Errorf("the loads of interval 2 pass for those of %d", dated)
		}
	}
}

func TestAnOldDiskOfFormat1IsNotTakenForWhole(t *testing.T) {
	for _, signed := range []struct{ covered, dated uint64 }{{5, 3}, {7, 2}} {
		f := leftByFormat1(t)
		f.Passed(7, signed.covered, signed.dated)
		f.expectLoads(8, false)
	}
}

func TestInputsThatFormat1ConfirmedGetARevisionWithoutAnyNewRequest(t *testing.T) {
	f := leftByFormat1(t)
	f.restart()
	if f.Number(2, 7); f.Newest().Count == 0 {
		t.Error("the pool gets no note, so a copy from before the upgrade would pass for whole")
	}
}

func TestAPlanOfFormat1ThatWasCalledOffDoesNotComeBackWithABackup(t *testing.T) {
	f := newFixture(t)
	plan, _ := json.Marshal(lineOut)
	f.expect(f.store.Write([]disk.Change{{Key: outsideKey}, {Key: givenPrefix + "7", Value: plan}}), nil)
	f.rules.Feeds = []string{"loads", "outages"}
	f.restart()
	f.expect(f.Inherit(2), nil)
	f.Lose(signed.Revision{Version: 2, Count: 9})
	f.Passed(2, 0, 0)
	f.restate(3)
	f.expectProblem("the outages of interval 7")
}
