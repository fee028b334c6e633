package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestADeskThatTakesBackItsListLeavesTheWordOfTheFeedOfLoads(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(2, 1, grid.Inputs{}), nil)
	f.Expect(f.Put(2, 0, grid.Inputs{Outages: LineOut.Outages, Telemetry: []grid.Telemetry{}}), nil)
	for _, list := range []string{"outages", "telemetry"} {
		f.Expect(f.Delete(2, list), nil)
		f.Restart()
	}
	if _, dated := f.Open(2, false); dated != 2 {
		t.Errorf("without its other lists, interval 2 dates from %d", dated)
	}
}

func TestWordThatNothingHasChangedIsTooLateOnceTheIntervalHasOpened(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.Dispatch(2)
	f.Expect(f.Put(2, 0, grid.Inputs{}), inputs.ErrOpened)
	f.Expect(f.Put(2, 0, Load(1, 11)), inputs.ErrOpened)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
}

func TestATypingErrorInTheRowInForceDoesNotGetInByItself(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n99,1,50\n"), nil)
	f.Dispatch(1)
	f.Expect(f.WriteLoads("1,1,60.0\n99,1,60\n"), inputs.ErrBeyondBound)
	for interval := uint64(2); interval < 9; interval++ {
		f.Dispatch(interval)
		f.Poll()
	}
	f.ExpectLoads(9, false, 50, 20)
}
