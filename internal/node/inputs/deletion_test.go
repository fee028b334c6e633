package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestADeletionIsNotConfirmedWhileAnEarlierRunsBidMayHaveTheInput(t *testing.T) {
	for _, onDemand := range []bool{false, true} {
		f := New(t)
		f.Clock.NoTimetable.Store(onDemand)
		f.Expect(f.Put(1, 0, Load(1, 11)), nil)
		f.Flush()
		f.Expect(f.Put(1, 0, LineOut), nil)
		if onDemand {
			f.ExpectLoads(1, true, 11, 20)
		} else {
			f.Seal(1)
		}
		f.LoseUnwritten()
		f.Restart()
		f.Expect(f.Delete(1, "outages"), inputs.ErrUnsure)
		f.Expect(f.Delete(2, "outages"), nil)
	}
}

func TestADeletionIsTooLateForAnIntervalWhoseInputsAreNoLongerAtHand(t *testing.T) {
	f := New(t)
	for n := uint64(1); n <= 3*inputs.KeptWhole; n++ {
		f.Expect(f.Put(n, 0, Load(1, float64(n))), nil)
		f.Dispatch(n)
	}
	f.Expect(f.Delete(2, ""), inputs.ErrOpened)
	f.Expect(f.Delete(2, "loads"), inputs.ErrOpened)
}
