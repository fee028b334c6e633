package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/openbug"
)

// The load changes in every interval, so only interval 1's own request shows that this one is a repeat.
func repeatsFirstRequestAfter(t *testing.T, intervals uint64) error {
	f := newFixture(t)
	for n := uint64(1); n <= intervals; n++ {
		f.Expect(f.Put(n, 0, Load(1, 10+float64(n))), nil)
		f.Dispatch(n)
	}
	return f.Put(1, 0, Load(1, 11))
}

func TestARequestIsHarmlessToRepeatForFourIntervals(t *testing.T) {
	if err := repeatsFirstRequestAfter(t, 4); err != nil {
		t.Error(err)
	}
}

func TestARequestIsHarmlessToRepeatAnHourLater(t *testing.T) {
	if openbug.Expect(t, "already opened with other data") {
		return
	}
	if err := repeatsFirstRequestAfter(t, 12); err != nil {
		t.Error(err)
	}
}
